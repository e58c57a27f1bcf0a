# The receipt cache

## Problem

A retried append gets its original offset from its *receipt*. A checkpoint removed all receipts but each producer's last from memory, and clients resend up to 64 appends for each stream after 5 s.
So nearly every retry of an overload started a job that searched the hot files. In one restart under load, a node spent 0.17 s of each 0.6 s on that, answered 5,000 duplicates a second, and stored 1,200 appends.
Lookups beyond their budget were refused, and came again.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| The last 64 offsets in the producer's row | It changes the replicated format, and adds up to 512 B to each row that a checkpoint writes |
| The same in the cached row only | Each append writes another cache line, and a row's eviction loses them |
| A hash table that the leader fills when it answers | A cache miss for each append, and a new leader has nothing, just when most retries come |
| Keep the whole buffers of earlier checkpoints | They hold the streams' bytes too: 300 B for each 8 B of receipts |
| **Copy a checkpoint's receipts when it finishes** (f6815e5f) | No work in apply. Followers checkpoint too, so a new leader has them |

The [cache](../crates/streams/src/receipt_cache.rs) is a queue of about 16 blocks for each shard. A producer takes 40 B and its ID for each checkpoint, and 8 B for each append. A block is sorted only when a retry searches it.
The shard asks the cache after apply has returned, where it would otherwise start the search, so the cache cannot affect replicated state.

## Measurements

`scripts/measure-retries.py` runs three nodes on two cores, with 48 groups. Each of 2,000 producers sends 64 appends of 300 B in 6.4 s, and repeats all of them 8 s later, in batches. It checks every offset.
These are three alternating runs of release builds without link-time optimization, which differ only in whether they fill the cache. Other work kept the machine's 32 cores busy, and the Python client has one core, so the rates are lower bounds.

| | Without the cache | With it |
|---|---|---|
| Duplicates a second | 37,700, 34,700, 42,600 | 63,200, 79,900, 68,400 |
| CPU time of all three nodes for a duplicate, in µs | 44, 50, 41 | 21, 20, 22 |
| Refusals, of 128,000 duplicates | 8,049, 7,854, 7,550 | 0, 0, 0 |
| CPU time for a new append, in µs | 35, 38, 40 | 38, 38, 34 |

The hot files were in the page cache, which is the best case for the search. The cost for a new append is below the noise.

A duplicate still passes through the log with its bytes, which is the remaining 21 µs. It renews the stream's TTL, and only apply knows for certain that it is a duplicate.
The [restart with short timeouts](bugs/short-timeouts-collapse-a-restart.md) was not run with this change alone.

## Tests

The state machine's property tests compare each cached answer with the saved receipt, through restarts and recreated streams. The simulator gives the cache 512 B by default, and the swarm 0 B to 1 MiB, so that the searches still run.
In 400 seeds it answered 5,581 retries from the cache, beside 12,260 searches.

## Rules in detail

- The budget is 1% of `node.memory_budget`, at most 16 MiB for each worker. It is taken from the row cache.
- An entry is found only by its stream's incarnation, the producer's whole ID, the epoch and the sequence number. A snapshot or a removal makes all entries of its replica unreachable.
- A producer keeps at most its last 4,096 receipts of each checkpoint. Older ones, and those that a node has checkpointed before its start, need a search.
