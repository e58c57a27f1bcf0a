# CPU time for each append

## Problem

The batch endpoint saturated at 181,000-196,000 appends/s on three nodes of two cores; the target is 250,000/s. An append
used 28 µs, summed over nodes, and six cores allow 24. Apart from zstd the profile was flat, and its top entries
(`malloc`, `memmove`, row lookups, reference counts) were waiting for memory.

## Method

`--readers none --batch-interval 2ms` at 150,000/s, for 5 s after 4 s of warm-up. CPU is the scheduler's run time of each
thread, divided by the acknowledged appends. One build had a temporary switch for each change, so a row shows that change
turned **off** with the others on. The host's other tenants moved equal runs by up to 35%, so compare within a column.

## What each change gains

On a machine that ran nothing else. The host was quiet only in the first column.

| Turned off | Quiet (µs) | Busy host (µs) | Gain |
|---|---|---|---|
| Nothing | 19.9 | 25.4, 27.0 | |
| Everything in this table and the next | 28.8 | 33.2, 32.8 | 6-9 µs |
| Uncompressed fragments and direct writes | 23.9 | 28.9, 28.6 | 3-4 µs of the checkpoint thread |
| The allocation cache | 21.7 | 25.1, 25.4 | 1.8 µs when quiet; lost in the noise otherwise |
| Prefetching for batches | 20.8 | 26.1, 27.7 | 0.9 µs when quiet; lost in the noise otherwise |

On a machine that was also compiling, in three rounds:

| Turned off | Checkpoint and compaction threads (µs) | Workers (µs) | Result |
|---|---|---|---|
| Nothing | 1.9, 2.7, 2.5 | 11.8, 15.5, 14.2 | |
| Applying deferred entries before a capture | 3.2, 3.9, 3.4 | 14.1, 16.1, 14.3 | Gains 1 µs |
| Direct writes alone | 4.8, 4.4, 3.2 | 15.7, 14.7, 14.6 | Gains 0.7-2.9 µs |
| A checkpoint at a third of the unsaved budget, not a quarter | 3.2, 3.1, 2.9 | 15.0, 15.5, 13.5 | Gains about 0.4 µs |
| Encoding varints without `memcpy` | 2.0, 2.7, 2.3 | 11.6, 15.3, 13.5 | **No gain**; removed |
| No tail event without subscribers | 2.2, 2.7, 2.4 | 12.7, 15.3, 13.7 | **No gain**; removed |

- **Uncompressed fragments.** Each of three replicas compressed bytes that the uploader decompresses and compresses again.
  Above 12 MB/s for each worker (about 80,000 appends/s on two cores), checkpoints now use zstd's fastest level, which needs no
  new format. The price is 2.3 times the bytes in hot files. Compression resumes once a quarter of the hot budget is untiered, so
  by calculation a store stall loses at most 14% of its capacity. Objects are unchanged.
- **Direct writes.** Uncompressed fragments first gained only a third of the expected time: the kernel spent the rest
  allocating and zeroing page cache. Hot files that start under such load now bypass it. Their first read goes to the disk;
  the effect on resumes was not measured.
- **Deferred entries.** The profile showed LZ4 at 4%, too much for the rows. A checkpoint saved each follower's unapplied
  entries, up to 16 KiB for each group, with its Raft state, and the row store compressed and compacted them.
- **The allocation cache** is a stack of free blocks for each size and thread. jemalloc has one built in. It was not tried,
  because the tail latency depends on mimalloc's [purge settings](worker-pacing.md#the-tail).
- **Prefetching** follows each pointer for 32 messages before the next pointer. It gained less than the profile suggested.
- **The two failures** had the same wrong guess. Samples gathered in short `memmove` calls and atomic instructions, so those
  looked expensive. They probably only wait for earlier stores that missed the cache.

## Smaller changes

To resolve a few percent, three clusters ran at the same time at 130,000/s, six times, on rotating cores.

| Build | µs | Mean |
|---|---|---|
| The changes above | 27.8, 26.3, 27.5, 28.5, 28.2, 26.3 | 27.4 |
| Also: messages of at most 120 bytes, one waker for a batch, an allocation cache for checkpoints, fewer thread wake-ups for row loads | 26.7, 25.7, 27.0, 28.0, 27.2, 26.5 | 26.9 |
| Also `lto = "fat"` and `codegen-units = 1` | 25.5, 25.7, 26.0, 26.4, 26.4, 24.9 | 25.8 |

The changes of the second row were not measured separately, but the row-load threads went from 0.52 to 0.23 µs, which is half
of the gain. Fat LTO gains 4% and took 6 minutes to build, beside two other builds, where thin LTO alone took 1.6. It is off; set
`CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` for a build that will be deployed.

## Result

`scripts/benchmark.sh`, alternating, on a machine that ran nothing else. The later build also has the router's new flow control.

| Scenario | Before | After |
|---|---|---|
| `batches-250000`, appends/s | 158,000, 135,000, 181,000 | 206,000, 190,000, 250,000 |
| `batches-250000`, p99 (ms) | 12,648, 11,272, 12,059 | 6,029, 9,306, 55 |
| `chat-100000`, p99 (ms) | 33, 52, 28 | 21, 22, 16 |

**The target of 250,000/s at a p99 of 50 ms is still missed.** It was met once, at 47 ms, in a shorter run on a quiet host; the two
runs of that series on a busy host reached 224,000/s and 231,000/s at 24 µs. The next section examines the misses.
On the shared machine, one pair of runs of chat at 100,000/s went from 36.9 to 28.1 µs.

## Why the target is missed

The cores are saturated: in the runs that miss, 6-12% of their time is idle or waits for the disk. The workers of a node differ by
up to 27% of a core, but the unpinned threads fill the difference, so no single worker is the limit. The high p99 comes from
refusals. Typically 0.1-0.3% of the appends get 503, and each stops its producer for 1-1.5 s, which delays twenty more. A new process also
spent 19% of its first two seconds on page faults, and with little spare capacity that backlog outlasts the warm-up.

Four more changes were built with switches. **None gained anything, and none was kept.** Three clusters ran at once at 170,000/s,
on rotating cores. A row is the mean of six runs, each compared with the build with all changes beside it.

| Turned off | Change in CPU time |
|---|---|
| Prefetching unsaved entries before they are copied to the WAL | 0.0% |
| 8,192 blocks in each class of the allocation cache, not 1,024 | -0.9% |
| Peer buffers that keep their capacity between turns | -0.7% |
| All, including the larger windows below | -1.8% |

The fourth change was a router window of 2,048 writes that falls to 512 while shedding. `batches-250000` ran six times for each
build, in rotating order, on a machine that ran nothing else:

| Build | Appends/s | p99 (ms) |
|---|---|---|
| No change | 243,000-250,000 | 57, 88, 963, 1,729, 2,163, 2,408 |
| The three changes above | 239,000-251,000 | 91, 877, 1,114, 1,491, 1,622, 2,785 |
| Also the larger windows | 243,000-250,000 | 868, 1,163, 1,221, 1,319, 1,327, 1,819 |

A discarded first run had 6,881 ms. An earlier series in fixed order gave the second build 33, 38 and 2,277 ms, which looked like a
gain until the order was rotated.

The checkpoint thread needs 22% of a core, which is about all that niceness 5 gives it beside a busy worker. At niceness 0, leaders
refused no write in three runs on a shared machine, against 1,003, 9,239 and 0. The gateways shed as much, and p99 was 2.2-4.6 s
against 2.5-5.4 s, so it stays at 5. The effect on chat was not measured.

## One hot stream

`--workload shared --writers 500` had once reached only 12,400 appends/s, on a machine that lost much of its CPU time. That did
not recur: the same code held 50,000/s twice. Each writer has one append in flight, so the rate cannot exceed 500 divided
by the latency, and 12,400/s means 40 ms. At 6 ms the limit was 77,000-87,000/s, with idle cores. A run that lost 29% of its
CPU time to the host reached 42,000/s.

Lifting that limit with `--max-in-flight 8` found a real collapse, to 5,600/s with 490,000 responses of 409. Pipelined appends
overtake each other, and a group parked at most 256 of them in a list. Each append beyond that left a gap, and its successors
filled the list for a second. Parked appends are now indexed by producer and sequence number, and the count limit is 16,384.
The same load of 100,000/s reached 90,000/s without an error, in one run. The stream's reader then fell behind, to 24,000/s,
until the load ended, which is [now fixed](routing-and-tails.md#pushes-are-only-a-fast-path). The search for a proposed predecessor is still linear.

## Distance to the roofline

Without HTTP and readers, the roofline from microbenchmarks is about 8 µs: Raft 1, three applications 3, three WALs 1, and
3 for parsing, forwarding and one compression (an estimate). At 250,000/s on a quiet host an append takes 19.5 µs: workers 14.3,
checkpoints 2.7, WAL 1.2, and 1.3 for the rest. No function but `memmove` has more than 4% of the samples. An append is still
copied about twenty times and sent in six messages, and a group has too few appends for entries to share a message.

The change log for delta snapshots was about 0.2% of the samples.

## After release 0.1

The [method](build-settings.md#method) is that of the build settings, whose profile-guided optimization gained more than all of these. Each row
is beside the build with all changes. The first run of the first two rows was disturbed, with a p99 of 42-67 ms.

| Variant | With all changes (µs) | Variant (µs) | Result |
|---|---|---|---|
| Names and producer IDs on the heap, not inline (`a7e60e6`) | 39.2, 36.5, 36.1 | 37.2, 37.1, 37.0 | About 2% in the two calm runs |
| No prefetching of subscriptions, readers and responses (`65259d9`) | 39.2, 36.5, 36.1 | 39.8, 37.5, 37.3 | 2.5% |
| Only the first 1,024 of a group's 1,144 bytes prefetched (`ae35f18`) | 35.9, 34.9, 33.8 | 35.6, 35.0, 34.8 | Within the noise |
| Added: no clone of the bytes for a tail event in a group without subscribers | 35.9, 34.9, 33.8 | 35.3, 35.8, 34.8 | **No gain** for the second time; not kept |

Before these changes, a worker's time for single POSTs with readers was 30% HTTP and SSE, 15% applying entries, 13% system calls, 9% encoding
and decoding for peers and the WAL, 7% the router's replies and pushes, and 3% checkpoints. Most of the rest was Raft and dispatch.
Half of the requests change workers, because a route names only a node.

The goal of 500 B between nodes for a 300 B append needs [compression](peer-compression.md): two followers need 600 B without any header.

## A third round

The test machines have no hardware counters, so the profiles are timer samples with frame pointers. The figures are from nine plain release
builds, each with one more change, on an otherwise idle machine whose host moved equal runs by 20%. Three clusters ran at once, for 5 s after 4 s of
warm-up, in nine different triples for each load. A least-squares fit of the logarithms separates the builds from the triples. Its residual
is 1.7% for batches and 1.0% for single POSTs, so a row under 2% is not established by itself.

| Change | Routed batches, 200,000/s | Routed single POSTs with readers, 140,000/s |
|---|---|---|
| Shared chunks for short runs, one group encoded at a time, raw zstd frames (`9903b8c`) | -5.7% | -2.3% |
| Appends encoded straight from the log (`533ae68`) | -2.2% | -1.8% |
| Varints appended byte by byte (`9e2e52b`); **reverted** in `5a7128f` | +1.6% | -0.1% |
| The allocation cache prefetches its next block (`1927c6d`) | -3.8% | +0.3% |
| Followers apply appends from their log entries (`af4616f`) | -1.3% | -2.2% |
| Groups prefetched during a flush (`e95d595`) | -1.6% | -0.4% |
| Three small stalls (`d564b6a`), and four Huffman symbols for each refill (`7d60afd`), which is **reverted** in `ec5285d` | -1.5% | +0.3% |
| A follower defers 12 KiB, not 4 (`ca6c46c`) | -2.0% | -2.4% |
| **Together** | **-15.5%** | **-8.4%** |

- **Shared chunks.** A vector for each run reserved 1.5 times the stream's previous run, and that capacity counted as unsaved memory. Every checkpoint
  rewrites the rows of all active streams, so the empty capacity cost CPU time. In one pair of runs at 200,000/s, a node wrote 11 checkpoints instead
  of 16, and its resident memory fell from 473 to 374 MiB.
- **Encoding once.** A command was already encoded once, and only copied afterwards. The cost was in the messages around it: an entry was cloned
  for each follower, with an allocation and atomic operations, and moved through two queues.
- **The varints** failed for the second time, with the same wrong guess. `memmove` fell from 11.9% to 7.0% of the samples, but most of them moved to the next instruction that waits.
- **The stalls.** An open cluster's grant has an empty prefix, and `memcmp` took 0.4-0.5% of all samples at its dangling address. The others were
  a growing vector of batch items, and the WAL's checksums directly after their copies.
- **12 KiB.** Before heartbeats had [fixed phases](follower-bursts.md), 16 KiB doubled the p99. Now the p99 of single POSTs was 12.5, 16.3 and 24.8 ms, beside
  12.5, 15.9 and 26.9 ms with 4 KiB.

Two later commits add prefetching: for single POSTs (`717b940`) and for the WAL (`67d1a3c`). They have only
profiles from a busy machine, two of each build. Polling requests went from 15.0% and 16.3% of the samples to 14.4% and 14.7%, and recording
entries from 2.9% and 3.1% to 2.4%. [Small cluster runs](small-cluster-runs.md#latest-runs) has the result of all changes.

### What remains

The profile is still flat. A worker that saturates gets slower, because a long turn's messages leave the L2 cache between its phases.

| Not built | Share of the samples that it could remove |
|---|---|
| Acknowledgements as one vector | At most 1.2%, for encoding, decoding and dispatch. The rest of an acknowledgement's cost is its group's state. Commit notices already travel with the next append. |
| A follower that writes the received bytes to its WAL | At most 1.2%, for the record's header. The command is copied either way. |
| A checkpoint at half of the unsaved budget, not a third | An estimated 2.5%, but it halves the time that a slow checkpoint has before writes wait |
| A router's queue without an allocation and a hash table for each write | 4-5% for batches, only while writes wait for credit |
| Routes that name a worker | Not measured. Half of the requests change workers. |

An append still takes 800-820 B between nodes. Two followers need 600 B for its bytes, and most of the rest is its name, producer and time, so shorter
Raft headers cannot approach 500 B.
