# Copying replicas as sorted tables

## Problem

An independent tester (a model) found that a node with an empty disk copied its replicas at 3-13 MB/s under light load, mostly from one leader
at a time. At 260 GB for each node, redundancy would be missing for 5-15 hours. The aim is 100 MB/s at half of the cluster's capacity, with
chat's p99 within three times normal.

Release 0.2 reproduced it on three one-core nodes with 3 million streams, 192 groups and 15,000 appends/s: 5.5 MB/s, and the receiver wrote 639 MB for the 165 MB that it got.

## Roofline

The source reads and merges each row once, and the receiver hashes it, compresses it and writes it once. At about 55 B and an estimated 50-100 ns for a row on each side,
100 MB/s takes 0.1-0.2 cores at the receiver, and as much over all sources. It also takes 0.8 Gbit/s, and a fraction of an SSD. Half of a core is idle,
so only a link of 1 Gbit/s would be a limit. Without pacing, the new path reached 231 MB/s, with 0.45 cores in the receiver's background threads and 0.27 in each source's.

## Options for the rows

Only the last was built, in 1073d238.

| Option | Verdict |
|---|---|
| Send the source's table files | A group's rows are spread over all runs, under a prefix that is local to the node. The files also hold deleted names, whose erasure deadline would start again |
| Let the source build the receiver's blocks | It moves the compression to the nodes that serve clients, and ties the peer protocol to the table format |
| **Send merged, prefix-compressed rows, and let the receiver write tables** | No allocation for a row, and the receiver verifies every key |

- **The tables are committed by the checkpoint that installs them.** Until then no manifest lists them, so a crash needs no cleanup beyond the usual removal of unlisted files.
  A full disk fails the fetch, and not the store.
- **They join the oldest run,** or follow it if it is being merged. Their keyspace is new, so any position is correct, and only a merge of all runs rewrites them.
  Removing such a replica unlinks its files.
- **A merge now drops a tombstone if no older table's range contains its key.** The earlier rule, that only the last run drops them, would have kept
  deleted names whenever an import arrived during an erasure.
- **Rows that fit in one page join the checkpoint's own table.** Otherwise 3,072 small groups would cost as many files and twice as many syncs.
- **A free permit goes to the source with the fewest fetches,** and no source gets more than half of them.

By itself this made the rebuild no faster: 3.7 MB/s. It cut the receiver's writes from 3.9 to 1.2 times the received bytes, its WAL included.

## The pacer was the limit

The first guess was that noise in the commit delay held the rate down. That was only the second cause. The pacer allows at most twice the rate that the last 100 ms used.
At its minimum, a page of 256 KiB leaves every 170 ms, so two windows in five saw no use, and reset the rate.

Each row adds to the one above. These are two runs with 7 million streams, 192 groups and 27,000 appends/s, on three one-core nodes with data in memory. Six
clusters shared an otherwise idle 32-core AMD EPYC virtual machine. A third run exceeded its time limit without output. The sustained rate is that from 30% to 90% of the bytes.
A second's p99 had a median of 6-9 ms before the failure.

| Pacer | Sustained MB/s | Median p99 of a second (ms) |
|---|---|---|
| It remembers the used rate for a second, and may reach 200 MiB/s | 7, 25 | 8, 8 |
| It tolerates twice the baseline plus 2 ms | 62, 91 | 11, 12 |
| Installations into empty replicas share one checkpoint a second | 71, 63 | 11, 11 |
| Background threads yield after each page | 71, 44 | 10, 10 |
| It falls only after three delayed windows | 163, 97 | 13, 12 |
| The same with 3,072 groups, and a p99 of 8-11 ms before | 160, 155 | 12, 11 |

Yielding gained nothing in its row, and was left out. Sharing checkpoints gains nothing with 192 groups. It was kept because with 3,072 the receiver otherwise
checkpointed without a pause, and throttled itself on its own commit delay; that gain was not measured by itself.

These rules apply only while a node sends or receives snapshots. With the longer memory for all traffic, the worst second of an upload backlog's drain had a p99 of 336 ms
instead of 127 ms, in one run each.

## Beside release 0.2

`BENCHMARK_REBUILD_STREAMS=5000000 BENCHMARK_REBUILD_SECONDS=22 scripts/benchmark.sh rebuild-27000` has three one-core nodes, 3,072 groups and about 700 MB to copy.
The three clusters of each run shared the same idle machine at the same time. Every byte was verified.

| Version | Sustained MB/s | Mean MB/s | p99 before (ms) | p99 during (ms) |
|---|---|---|---|---|
| Release 0.2, in memory | 2.8, 2.0, 2.3 | 2.8, 2.3, 2.4 | 12, 12, 11 | 13, 14, 13 |
| New, in memory | 56, 36, 26 | 33, 23, 18 | 10, 10, 10 | 26, 28, 25 |
| New, on a disk | 46, 19, 37 | 34, 17, 30 | 11, 12, 12 | 26, 27, 26 |

**The aim of 100 MB/s is missed here,** and that of the latency is met, although one second of one run had a p99 of 309 ms. Only one of the six rebuilds ended within the time limit.
The gap to the previous table was not examined. Here most replicas fit in one page, the load generator has four threads, and the background threads do not yield.
So yielding may matter after all once the rate is high.

## Closing that gap

The load is that of the previous table: 5 million streams, 3,072 groups, 690 MB to copy, 27,000 appends/s and three one-core nodes. One build had a switch for each change, and one cluster was rebuilt again and again, for at most
18 s, with the switches alternating. Five clusters shared an otherwise idle 32-core AMD EPYC virtual machine with Linux 6.18. Each row adds to the one above. A second's p99 was 9-15 ms before the failure, and no byte was wrong.

| In memory | Sustained MB/s | Copied in 18 s (MB) | p99 during (ms) |
|---|---|---|---|
| Before | 43, 18, 14 | 489, 239, 242 | 26, 24, 21 |
| Threads of low priority yield after each task (eeb45f97) | 38, 50, 52 | 367, 658, 608 | 21, 20, 19 |
| A one-page snapshot with 64 KiB of rows gets its own table (671aa0af) | 32, 81, 72 | 322, 687, 690 | 24, 19, 18 |
| The rate grows by 30% in each window until it first delays commits (0120a91a) | 80, 106, 106 | All, in 12.8, 10.4 and 10.4 s | 26, 21, 21 |

| On a disk | Sustained MB/s | Copied in 18 s (MB) | p99 during (ms) |
|---|---|---|---|
| Before | 47, 43, 44 | 559, 577, 449 | 29, 25, 22 |
| Yielding and the faster growth | 19, 47, 39 | 333, 688, 613 | 28, 19, 21 |
| All three | 21, 40, 64 | 362, 657, 695 | 46, 24, 23 |

With all three, the aim of 100 MB/s is met in two of three runs in memory, and missed on a disk, where no gain is shown. There all three nodes and their syncs share one virtual disk, and its limit was not examined.
The first run of each changed row was the worst. It followed the creation of the streams, and overlapped the setup of the other clusters.

An earlier series of runs on such a machine tried each change alone, in memory:

| Change | Sustained MB/s | p99 during (ms) | Verdict |
|---|---|---|---|
| None | 17, 33, 11, 41 | 21-24 | |
| Yielding | 46, 64 | 20, 21 | Reverted; see below |
| `SCHED_IDLE` for the background threads | 53, 60 | 15, 14 | A saturated worker would leave them 0.3% of its core, also while they hold the store's lock |
| A time slice of 100 ms for them, so that a worker with a shorter one preempts them | 10, 17 | 40, 24 | A wrong guess |
| Tables for one-page snapshots | 24 | 24 | Reverted with it. The receiver's compaction falls from up to 31% of its core to under 2%, so without a pacer the rate rises from 93 to 173 MB/s |
| The faster growth | 63, 40 | 22, 23 | Chosen |

Yielding only after 250 µs of work reached 127 MB/s in one run, but did nothing for the [drain after a stall](background-pacing.md#yielding).

**Only the faster growth is kept, so the aim is still missed.** It has two runs by itself, and none on a narrow link. 5791d5c8 reverts the other two changes. A thread that yields loses the rest of its time slice, so on a contended
core it finishes few short tasks. With ten busy loops on five cores, the process test of merges took 127 s instead of 31 s, and that of a restore 45 s instead of 23 s, in one run each. Uploads, merges and erasure have deadlines.

Next, yield only after the pages of snapshots, and only while the copies are above their minimum rate.

## The minimum rate

The minimum followed from the copies that were running. A repair after a node's death starts only 64 moves at a time, so it now counts all led groups with a voter that is down.
A receiver cannot know how much is still to come, so each page carries its source's minimum, and the receiver accepts their sum. Both have unit tests, but no cluster was large enough to need them.

## The estimates in status

The coordinator extrapolates three counts from their last peak: the under-replicated groups, the groups to move, and the largest upload backlog. Counting bytes would give an estimate before the first
replica has arrived, but each page would have to carry the size of what remains.

## What remains

- The rate stays at about half of the aim.
- A rebuilding node takes leaderships before it has all replicas. Its baseline is then from a lighter load, and it yields too early.
- An absence beyond `storage.catch_up_window` still copies every row.
- With groups of a gigabyte, 32 queued moves take about as long as the first `cluster.move_timeout`.
- The simulator runs the pages, the staging and the installation on the in-memory row store. The table files have their own model, power-loss and full-disk tests.

## Rules in detail

The [manual](../docs/capacity.md#background-traffic) leaves out these details.

A lagging replica receives entries from the leader's memory if possible. Otherwise it copies the untiered bytes and its
group's rows, or only the changed rows within `storage.catch_up_window`. In an outage of the store, it then also keeps the sealed
segments that it has. A node copies from all leaders at once, writes the rows straight into sorted files, and
does not need the bucket. Catch-up is [background traffic](background-pacing.md#rules-in-detail), and `tailwater_catch_up_bytes_per_second` shows its limit for each worker.

If a group's appends outdate two transfers in a row, its writes can get 503 during the next, for at most 10 s and a
fifth of the time. A replica that would need [longer refusals](catch-up.md#what-remains) instead waits until its transfers get shorter.
