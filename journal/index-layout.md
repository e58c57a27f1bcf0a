# Index layout and the cost of apply

## Problem

A group keeps 5 million streams for 90 days, and a retry of any earlier sequence number must get its original offset.
Memory must not grow with any of that. `apply` runs on three replicas for every append, and with 3,072 groups its data
is rarely in a CPU cache. The budgets were 200 B of rows per chat stream and well under 1 µs per append. The resulting
layout is in [docs/formats.md](../docs/formats.md#rows).

## Layout

Only the chosen layout was built. The alternatives in this table were reasoned about, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Stream key | The name: one lookup, and prefix listing is a scan | Name to ID, then ID to row: two dependent loads for an idle stream |
| Extents | 16 inline; a full list becomes an immutable page | A row per extent repeats a key for each. An unbounded list makes each checkpoint of an old stream cost its history |
| Receipts | The last one in the row, recent ones in the append buffers, the rest in segments, found by `(first sequence number, segment)` | A row per append is about 3 trillion rows. A window breaks the promise |
| Producers | 4 inline, then a row each | Always separate: a second lookup for every append. Always inline: unbounded |
| Expiry index | Written at creation, moved only by an `Expire` that finds it early | Moving it on append adds a deletion and an insertion per stream per checkpoint |
| Retention period | In the `Expire` command; the index holds the last append time | A deadline in the row would make rows depend on a node setting, and a changed setting would need a rewrite |
| Sessions | 256 bucket rows of 16, least recently used evicted, an eviction index per bucket | In the header: 4,000 sessions rewritten by each checkpoint. A row per session: eviction needs an order, so a scan or more loads inside apply |

Apply reads only stream, producer and session rows. It writes pages, index rows, tombstones and the manifest without
reading them, so they never enter the cache.

One eviction index for the whole group would let any eviction refuse the in-flight requests of unrelated gateways.
Instead, a session copies its bucket's index when it is added, and later evictions do not affect it.

An append can need two rows, and the key of the second depends on the first. With a full cache, each load could evict
the other row forever. So a pending load also pins the other rows of its operation. The property test runs a replica
with a cache budget of zero.

**Measured size**, for a 40-byte name, a 36-byte producer ID, two extents, stream ID 5,000,001 and segment 100,000:
stream row 41 + 91 B, expiry row 12 + 42 B, **186 B** in total. This excludes the row store's key prefix and
compression. The two copies of the name and the producer ID are 116 B of it. A cached row takes 416 B of memory.

## Apply

Each stream has one contiguous buffer per interval between seals and captures. A capture moves a group's buffers into
an `Arc` and encodes its dirty rows. Sorting and building fragments happen off the shard, without copying stream bytes.

`cargo bench -p tailwater-streams --bench apply`: 3,072 groups, 300-byte idempotent appends to uniformly random streams,
a checkpoint every 800,000 appends. Uniform choice is the worst case for CPU caches; skewed traffic was not measured.
The machine was a 32-core AMD EPYC VM with 32 MiB of L3, shared with compilers at a load average of 12 to 26, so the
figures are noisy. Variants ran alternately, with 40,000 streams. Each adds to the one above, except the last.

| Variant | ns per append, every run | Median | Kept |
|---|---|---|---|
| Buffers that start small and double | 1295, 1074, 1220, 1484, 1252, 863 | 1236 | |
| Capacity from the stream's previous run; room for 32 receipts | 1196, 889, 1120, 1118, 944, 826 | 1031 | Yes |
| Prefetch instructions for the group, the row and its buffers | 1042, 996, 904, 1181, 895, 807 | 950 | Yes |
| Start the row's cache miss before the group's has finished | 902, 865, 1111, 994, 990, 845 | 946 | No: no gain |
| Prefetch the groups and rows of 100 entries, then apply them | 730, 751, 729 | 730 | No: see below |
| The kept version with 8-byte appends | 922, 723, 726 | 726 | |

The capacity estimate won all six pairs, and costs up to 16 KiB of unused capacity per stream that changed since the
last checkpoint. The prefetch instructions won four of six, which is within the noise.

One run of the kept version, in ns per append:

| Streams | Apply | Capture | Finish |
|---|---|---|---|
| 100 | 575 | 0 | 0 |
| 4,000 | 431 | 1 | 2 |
| 40,000 | 1109 | 44 | 16 |
| 400,000 | 1727 | 335 | 169 |

**The target, well under 1 µs, is missed at 40,000 streams: about 0.95 µs.** An append does one hash lookup. It
allocates only when it starts or grows a buffer, which at 400,000 streams (two appends per checkpoint) is frequent.
Cloning the command's `Bytes` for the tail event also allocates, if they were not shared before.

Wrong guesses:

- The first estimate was four dependent cache misses of 100 ns each. The first runs took 1,862 ns with glibc's
  allocator and 1,524 ns with mimalloc, which the server uses (one run each).
- Doubling a buffer was assumed to be negligible. In the first profile, copying, reallocation and page zeroing were
  about half of the time spent in apply.

Still to try:

- **Prefetching across a batch** is the clearest remaining gain. It needs the shard to decode the committed entries of
  several groups before it applies any, and the shard applies group by group.
- One append log for the whole shard would turn the scattered writes into sequential ones. It moves a copy to the
  checkpoint thread, and reads would need an index of each stream's appends. Not built.
