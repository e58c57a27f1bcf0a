# Many active streams

## Problem

Even appends over 4 million streams, on three nodes with one core and 1 GiB each, cost several times as much as appends over
5,000 streams. The row cache holds 8% of the rows, so nearly every append loads its row on three replicas, and rewrites it with the next
checkpoint. The goal was three times the rate of release 0.2 at a p99 of 50 ms. **It is missed: at that p99 the rate is
[about 1.6 times as high](#the-final-comparison), and the CPU time is halved.**

`scripts/benchmark.sh spread-RATE` runs this load. The runs below used the same options, but each started from a copy of one cluster that
release 0.2 had filled, unless a section says otherwise. CPU times are in µs for each append, summed over the nodes. The runs verify the offset of each
acknowledgement, and read nothing back. None had a violation.

## Roofline

In release 0.2 near its capacity, row loads took 36 of 110 µs, checkpoints 15 and compaction 7. The loads did no disk I/O. Their profile
was CPU cache misses in `lsm-tree`: one for each bit of each table's Bloom filter, several for each lookup in its block cache, and
varint decoding in two levels of indexes. Each load also decompressed 4 KiB, and read the table's fingerprint with a second system call.

| For each replica, estimated | µs |
|---|---|
| Copy 2 KiB from the page cache | 1.5 |
| Six dependent CPU cache misses: the row cache, filters and indexes | 0.8 |
| Write a row of 150 B about seven times, through the page cache | 1.0 |

Three replicas add 10 µs to the 25 of an append to a cached row. That is 35 µs, or 85,000 appends/s. The best run below takes 52.

## Options

| Option | Verdict |
|---|---|
| A compact resident record for each stream, and checkpoints of deltas | Not built. A name, a producer ID, offsets and extents take at least 120 B, so 4 million records fill half of the budget, and ten times as many are back to loads. Snapshots, reads, listings, erasure and the archive would all have to merge deltas |
| Followers that load no rows | Not built. It needs deltas too |
| Tune `lsm-tree` | Not built. Its filter, index and cache are the cost, and none can be replaced |
| Our own table format | Chosen, in `68a9f15d`. It helps every lookup, scan and merge, and changes no replicated state |
| Load on the worker when no I/O is needed | Chosen, in `16cff2a3` |

### The table format

- **One Bloom filter for each table, with all bits of a key in 32 bytes.** A lookup prefetches the buckets of all its tables at once.
  This replaces both the stored and the [resident filters](row-store.md#resident-filters).
- **Cached pages are slots of their table,** so a hit needs no hash table. Indexes are searched without decoding.
- **Data blocks are not cached.** The page cache has them, and the row cache has the busy rows. The resident size fell by 100 MiB.
- **A block's checksum is in its index,** so a substituted file fails without a fingerprint.
- **Only the oldest run is compressed,** and only blocks that shrink by a quarter. After the runs below, `rows/` had 769-777 MB
  against 692-741, and the nodes wrote 4.0-4.7 kB for each append against 3.4-4.2.
- **The first start converts earlier tables,** each by an atomic rename, so the store has one reader. 611 MB took 5 s on one core.

### Loads on the worker

The worker reads with `RWF_NOWAIT`, and queues a load only if the block is not in the page cache, the file is not open, or the file
system lacks that flag. In these runs the load threads stayed idle. Some kernels start a read-ahead in that call, which could delay the
worker if the device's queue is full. That was not measured.

## Each change by itself

Alternating runs on a 32-core AMD EPYC VM with a load average of 40-100, with builds without link-time optimization. At these rates the
cores are not saturated, so saved time partly returns as smaller batches, in the worker and the WAL thread.

| 12,000/s for 40 s | Total | Worker and loads | Checkpoint | Compaction | Uploads | p99 (ms) |
|---|---|---|---|---|---|---|
| Before | 203, 213, 212 | 133, 137, 142 | 19, 20, 22 | 8.4, 9.6, 8.7 | 5.9, 6.1, 6.8 | 22, 22, 39 |
| The table format | 179, 179, 177 | 113, 110, 114 | 16, 16, 18 | 2.2, 2.2, 2.8 | 3.7, 3.8, 4.5 | 15, 15, 80 |
| And loads on the worker | 168, 158, 179 | 101, 97, 107 | 16, 14, 17 | 2.0, 1.9, 2.2 | 4.0, 3.5, 4.3 | 15, 13, 20 |

The table format took the load threads alone from 52-57 µs to 22-23.

Two further changes showed no gain beyond the noise, and were dropped. Each pair of rows is from alternating runs.

| 28,000/s for 25 s | Total | p99 (ms) |
|---|---|---|
| Both changes above | 88, 87, 88 | 24, 25, 21 |
| And prefetching for the row cache's capture and eviction, and for the filters' slots | 83, 90, 87 | 21, 24, 21 |
| A later build with that prefetching | 82, 91, 99 | 18, 22, 32 |
| And a sync for each 4 MiB of a table, so that the WAL waits behind less | 91, 90, 90 | 27, 64, 27 |

## Capacity

Release builds on an otherwise idle machine of that kind, alternating, with one run of 30 s for each rate. The new build also has the
other changes of release 0.3, and the dropped prefetching. All nodes share one disk.

| Build | Offered | Stored | p50 / p99 (ms) | CPU | Bytes written for each append |
|---|---|---|---|---|---|
| Release 0.2 | 18,000 | All | 6 / 24 | 154 | 4,400 |
| | 22,000 | All | 7 / 27 | 128 | 4,000 |
| | 26,000 | All | 10 / 39 | 110 | 3,600 |
| New | 45,000 | All | 9 / 175 | 61 | 5,800 |
| | 55,000 | All | 18 / 151 | 52 | 5,200 |
| | 65,000 | 33,000 | Overloaded | | |
| New, with three more changes | 45,000 | All | 8 / 23 | 57 | 4,500 |
| | 55,000 | 54,300 | 18 / 1,900 | 52 | 4,200 |
| | 65,000 | 43,000 | Overloaded | | |

Release 0.2 used 95% of its cores at 26,000/s, and was not offered more. The three changes were a sync for each 4 MiB of a table, a full
merge at half of the oldest run instead of a quarter, and 20% of the memory for unsaved changes instead of 12%, with half the cache for
filters and indexes. They were not separated here, and the later full merge may just have moved out of these short runs.

One run of five minutes on the busy machine stored 28,000/s without an error, at a p50 of 10 ms and a p99 of 88 ms, with 93 µs and 483 MiB
resident. No run of that length was made near the capacity. Another run, with 300,000 streams and 256 MiB, killed a node and then read every
stream back correctly.

## The remaining profile

The runs of this section and the next are on otherwise idle 32-core AMD EPYC VMs with 512 KiB of L2 cache for each core. Each build with
release 0.3's formats started from a cluster that such a build had filled, so state checksums were active. At 55,000/s offered,
which overloaded it, the worker had 70% of a node's samples, checkpoints 12% and merges 5%. No function had more than 4.3%.

| Change | Its part of the samples, before | After |
|---|---|---|
| Prefetch the slots of all filters, and then their buckets (`9daa6a21`) | 2.7% | 2.0% |
| Prefetch session rows (`c3c174fe`) | 3.0% | 1.9-2.2% |
| Prefetch the entries of evictions, and remove eight from the hash table together (`c3c174fe`) | 1.2% | 0.5-0.8% |
| Poll the confirmations of objects without cloning their sets (`be2a2804`); the whole tiering thread, on a busy machine | 3.3%, 3.4% | 2.9%, 2.9% |
| Prefetch the entries of a capture (`c3c174fe`) | About 0.5% | Not measured |
| Prefetch the rows that a commit writes (`310b6f86`) | 0.9%, on a busy machine | Not measured; the thread's time did not change |

The first three rows are from one profile of each build, with inlined functions attributed by reading the source. In that pair of runs the
cluster stored 44,800/s before and 50,700/s after, but the rate in an overload varies as much between runs: three more with the variants
below stored 45,600-48,200/s.

These runs alternate, at 42,000/s for 16 s after 6 s of warm-up, with 16 codegen units:

| Build | p99 (ms) | CPU | Bytes written for each append |
|---|---|---|---|
| Before | 50, 74, 214 | 60.8, 60.8, 61.1 | 4,400-4,800 |
| All changes above | 26, 35, 35 | 58.2, 60.7, 60.9 | 4,100-4,400 |
| And a sync for each 2 MB of a table | 61, 39 | 61.5, 61.0 | 4,400-4,600 |
| And 20% of the memory for unsaved changes, not 12% | 32, 51 | 60.9, 63.3 | 4,100-4,300 |

The CPU time is equal within the noise. Most of the difference in the p99 is a backlog after the start, which outlasted the warm-up
in two runs before the changes. The last two rows gained nothing, and were dropped. Niceness 0 for the checkpoint thread, in one run at
55,000/s, was overloaded like the others.

## The final comparison

Release 0.2 and `c3c174fe` alternated, two runs at a time, with release builds, 0.2's generator, and 16 s after 6 s of warm-up. The next
rate of a build was one step higher after a p99 of at most 50 ms, and otherwise one step lower. No run had a violation.

| Build | Offered | p99 (ms) | CPU |
|---|---|---|---|
| Release 0.2 | 21,000 | 20 | 132 |
| | 24,000 | 30, 24 | 119, 118 |
| | 27,000 | 34, 78 | 107, 108 |
| | 30,000 | 2,228, overloaded | 100 |
| New | 38,000 | 39 | 69 |
| | 42,000 | 47, 100, 60 | 63, 64, 63 |
| | 46,000 | 94, 299 | 59, 61 |

The limits are therefore 24,000-27,000/s and 38,000-42,000/s. At 42,000/s the p99 was worse than in the previous table, on another
VM and a later commit, and merges took 3.9-4.8 µs instead of 1.9-2.5. In the run with 100 ms, the generator counted 5,921
failovers of appends. Neither cause was found. At 38,000/s checkpoints still compress, which costs 5-6 µs.

## Wrong guesses and failures

- Merges of rows that never change were thought to be a large part. All merges together take 2-5 of 60 µs, and the change log does not
  show in the profile. Separate runs for such rows would cut the written bytes, but could not bring the goal closer.
- Prefetching each filter's bucket was thought to overlap all cache misses of the filters. The lock of each slot came first, and waited.
- The row loads were thought to be inherent to a miss. More than half of their time was the library's layout.
- Blocks of 1 KiB were expected to halve the kernel's copy. It went from 1.4% to 1.3% of the profile (one overloaded run each), because
  the first cache miss dominates. They double the indexes, so blocks stay at 2 KiB.
- On the busy machine, the new build looked more than three times as fast as one that collapsed at 15,000/s. On an idle machine release
  0.2 carries far more than its earlier figure of 17,600/s, which came from an overloaded run on a slower, busy machine.

## Next things to try

Three times 0.2's rate allows about 35 µs. The profile is flat, so further prefetching will not remove the other 25.

1. **Followers that load no rows** would save about 10 µs (estimate), the largest remaining part. It needs checkpoints of deltas.
2. **Load a batch of rows in stages,** so that the cache misses in the indexes of different keys overlap. Those searches are about 4% of the samples.
3. **Turn compression off when the CPU is busy,** not at [a fixed rate of bytes](cpu-per-append.md). Here the cores are nearly full below that rate, and
   an overload can lower the stored rate until compression resumes.
4. **The p99 near the capacity,** for five minutes. Runs of 16-30 s depend on the start, and on whether a full merge falls into them.
5. **Rows beyond the page cache,** and 20 million streams on many machines, were not measured.
