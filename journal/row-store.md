# The row store

## Problem

A checkpoint commits up to a few hundred thousand rows, atomically, every few seconds. A node holds
20 million rows or more in bounded memory. Every stream creation is a lookup that misses. Damage must
never look like a missing row, which would let a stream be created twice.

## First design: the tree of `lsm-tree` 3.1

These choices come from reading the library's source; the alternatives were not measured.

- **Ingest sorted tables; use no memtable.** The library has no write batch, but an ingestion becomes
  visible in one manifest change. Nothing is replayed on open.
- **A snapshot is a list of tables.** The library's own reads take a lock that it holds across four
  fsyncs whenever the manifest changes. Holding the tables avoids that lock, and lets compaction drop
  every superseded value. The price is a dependency on items that are public but undocumented.
- **Partition filters and indexes at every level, and pin none.** Only their top-level indexes stay
  outside the cache.
- **Verify the manifest.** The library stores its checksum but never compares it, and opens an empty
  tree if `current` is missing.
- **Stall commits at 64 level-0 runs.** The manifest stores the run count in one byte.

The first two still hold. Commit `8b46a47` has this design. The library's table format, its block cache and the resident filters below
were [replaced later](many-active-streams.md).

### Measurements

`cargo run --release -p tailwater-storage --example row_store_load -- DIR 20000000`: 100 commits of
200,000 new rows and up to 40,000 rewrites skewed toward recent rows, with 41-byte random keys in 3,072
groups, 100-byte values and a 128 MiB cache. Compaction runs to completion after each commit. Every
lookup is verified. The machine (32-core AMD EPYC VM) was busy and all tables fit in its page cache,
so lookups on a small node add disk reads. Each variant ran once, concurrently with the others, so
trust the byte counts more than the times.

| Variant | Written | Tables | Compaction | Commit p50 / max | Miss p50 / p99 | Hit p50 / p99 |
|---|---|---|---|---|---|---|
| Compact at 4 level-0 tables | 13.7 GB | 1,807 MiB | 112 s | 295 / 572 ms | 4.3 / 17 µs | 13 / 28 µs |
| **At 8** | 10.9 GB | 1,785 MiB | 89 s | 296 / 705 ms | 3.4 / 14 µs | 15 / 32 µs |
| At 8, a separate earlier run | 10.9 GB | 1,785 MiB | 94 s | 284 / 432 ms | 3.3 / 15 µs | 14 / 32 µs |
| At 16 | 7.7 GB | 1,788 MiB | 60 s | 326 / 833 ms | 2.6 / 11 µs | 14 / 34 µs |
| At 8, without LZ4 | 17.5 GB | 2,677 MiB | 80 s | 264 / 648 ms | 3.3 / 13 µs | 15 / 35 µs |

All variants opened in 4-7 ms and peaked at 152-155 MiB of resident memory.

LZ4 cuts writes by 38% for about a tenth more time. A threshold of 16 compacts a third less than 8.
It was not chosen because a range scan cannot use filters and reads a block from every level-0 table;
scans were not measured, so this may be the wrong choice.

### What failed

Hashed keys make every commit overlap the whole key range, so level 0 was merged with the whole base level in one step, of
up to 12 s on an idle core. While level 0 had the higher score, the base level was not drained, and each step took longer.
With 20 million streams and saturated cores, a checkpoint waited 55 s for the low-priority thread that held the compaction
lock, and appends spread over those streams failed at 10,000/s. A merge also doubled the disk use. And the only way to erase
deleted names was one merge of everything, which was therefore skipped above 1 GiB.

## Second design: our own manifest and compaction

| Option | Verdict |
|---|---|
| A higher thread priority, or a smaller base level | Shortens the wait but does not bound it, and erases nothing. Not built. |
| Our own strategy inside the library | Its trait takes types that the library does not export. A merge would still be one step. |
| One tree for each range of groups | Bounded steps, but a commit must be atomic across them. Not built. |
| Keep the table format and cache, and replace the tree | Chosen. About 400 more lines. |

- **A merge advances one table at a time.** Its output holds the keys before a cursor and its inputs the rest, and both are in
  the manifest. So a step is bounded, an input file is deleted once the cursor has passed it, and a restart continues.
- **The newest merge goes first.** A small merge overtakes a large one between two steps, on one thread.
- **Commits never wait for that thread.** If a lookup would consult 40 tables, a commit advances a merge that no thread has
  claimed, by eight times its own size.
- **Size-tiered, with a limit on space.** Five similar runs merge into one. All runs merge when the newer ones reach a quarter
  of the oldest, counting a tombstone as a whole row. Other widths and ratios were not measured.
- **Erasure is that full merge, requested by a timer.** It needs no code of its own beyond a flag in the manifest.
- **Merges read through their own table handles, without a cache,** so that they do not evict filters.

The cursor hides input rows before it. Without that, dropping a tombstone from the output would revive the row that is still
in an input table.

### Measurements

Three nodes of two cores on an otherwise idle machine; [Capacity and cost](cost-model.md#twenty-million-streams) has the
commands and results. Creation of 20 million streams ran at 50,000/s at first and 37,000/s at the end, with saturated cores
throughout, and the longest chat append meanwhile took 1.4 s. Spread appends then passed at 30,000/s without an error. A second run,
on a build with other admission control and checkpoint timing, passed 20,000/s but was overloaded at 30,000/s. [Resident filters](#resident-filters)
examines that. It still acknowledged 16,000-27,000/s, and 97% of its 503s
came from shedding at the gateways.

This is not a controlled comparison: the first design failed on a machine that other work had saturated, and it was not run
again on the idle one.

Sequential names had made the rows look small, at 50 B for each stream. With random UUIDs they take 135 B, of which the
change log is up to 27 B. A name is stored twice, in its row and in the expiry index, and LZ4 does not compress hexadecimal digits.

### Resident filters

The overload at 30,000/s recurs with 3 million streams and `node.memory_budget=512MiB`. The guess was that the router's windows
were too small for appends that wait for rows. That was wrong: the cores were 95-98% busy, and at 36,000/s windows of four times
the size overloaded too. An append costs 165-200 µs, of which row loads take 50, checkpoints 25 and compaction 25.
Shedding then turns a small deficit into seconds of p99, because each refusal waits for `Retry-After`. The build from before
shedding was not run again.

Under saturation compaction gets little time, so lookups probably consult more tables, which costs still more time. Each table
cost a search of its filter index and a cache lookup. Tables outside the oldest run now also get a Bloom filter of 8 bits per key
in memory, from an eighth of the block cache's budget. It is not stored, so a table from before a restart has none.

Alternating runs on a shared machine, with the filters first in each pair and a growing store:

| Load | p99 with filters (s) | Without (s) | CPU with filters (µs) | Without (µs) |
|---|---|---|---|---|
| 33,000/s for 20 s | 1.4, 0.07 | 6.3, 3.7 | 167, 165 | 164, 176 |
| 30,000/s for 50 s, beside builds and tests | 5.4, 10.7, 17.6 | 26.5, 21.1, 38.3 | 204, 196, 193 | 249, 231, 288 |

The CPU time includes refusals, so it overstates the saving. The filters soften the overload, but 30,000/s is still at the limit of
six cores. They were not measured with 20 million streams.

### A full node

One node with one replica and `node.memory_budget=2GiB` held 193 million empty streams in 23 GB of rows and about 800 tables, which filled
its virtual machine's disk. `tailwater bench --streams` created 134,000 a second at first and 85,000 at the end, and the resident size stayed at
1.0-1.2 GB from 15 million on. It then ran with two workers and 3 GB of page cache. Three runs of `tailwater bench --rate 20000 --turns 1
--duration 30s` on the same machine alternated with an empty node. A merge of the full store used one of the eight cores during each.

| | Full | Empty |
|---|---|---|
| Chat p50 (ms) | 1.6, 1.5, 1.6 | 1.5, 1.5, 1.5 |
| Chat p99 (ms) | 9.9, 8.2, 9.0 | 4.7, 3.7, 3.4 |
| Create p99 (ms) | 11.6, 7.9, 10.6 | 5.2, 4.5, 3.8 |
| Ready after a kill or a clean stop, without page cache (s) | 1.0 | |
| Resident size (MB) | 520-550 | 270 |

That is 1.8-2.8 times the empty node's p99, where the goal is 1.5. With 43 million streams on tmpfs it was 0.9-1.6 times, so the disk is the likely cause: the
merge writes beside the WAL, and lookups wait for reads. The two were not separated. From another machine, the network's noise hid the difference: 48-61 ms against 28-70.

Ninety days are 4 billion replicas on each of twelve nodes, which is 480 GB of rows and 17,000 tables. That fits a local SSD, and neither memory nor the start grew
with the count so far. What grows is the full merge, which erasure needs once in each deadline, and the copy of a whole node: 80 minutes at 100 MiB/s. So rows of
long-idle streams need not move to the bucket for capacity. Moving them would make creation depend on the bucket, since it must prove that a name is unused.

### What remains

- If the cores stay saturated, small merges can starve the full one. Erasure is then late, and no metric reports that.
- A commit that merges delays its checkpoint by at least one step, about half a second on an idle core.
- Each table's top-level indexes stay in memory, and a start opens every table. Neither was measured beyond 800 tables.

## Testing lost unsynced writes

With all four fsyncs of the manifest removed, every test passed: a killed process keeps its page cache, and the simulator uses the
in-memory store. Moving the manifest onto the `Disk` trait would have left out the tables, which `lsm-tree` opens and syncs itself. FUSE
and `dm-log-writes` need privileges. The test program therefore defines `fsync`, records what each call makes durable, and opens
random images of the rest. Removing any one of the four now fails it. The directory sync at startup shows only after a process
crash followed by a power loss, so the test has that sequence too.
