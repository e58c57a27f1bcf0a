# CPU time at the peak's load for each node

## Problem

On two-core machines, the peak's latency follows their total CPU use. A node has only 8,300 appends/s there, but its process takes twice as long for an append
as [a saturated one](cpu-per-append.md). The guess was that each turn, tick and Raft message has a fixed cost that could be removed.

## Method

Three nodes with two workers, 192 groups, TLS and a token for each reader got a sixteenth of `scripts/benchmark/peak.sh`, over loopback. A temporary patch fixed the long cycle at 4 ms.
CPU time is the scheduler's run time for each append, summed over nodes, in 12-30 s. The Xeon virtual machine had no hardware counters, and was also compiling.

The host moved the workers of one build between 28 and 43 µs. So **two clusters always ran at once on the same six cores**, and figures are from such pairs unless marked with †. Two copies of one build
differed by at most 1%. `perf` adds 15-20% to the cluster that it samples. Unless stated, the builds are release builds near 15da8b7d with frame pointers, before the workers had split roles.

## Where the time goes

| Threads | µs | Context switches a second on each node |
|---|---|---|
| Workers | 30.5 | 2,600 |
| Checkpoints | 5.7 | 130 |
| WAL | 5.5 | 1,630 |
| Uploads | 1.0; 1.8 in a run of 60 s | 40 |
| All periodic services | 1.7 | 420 |
| 52 cold reads/s, in another run | About 3 | 400 |

**The guess was wrong.** Ticks are 0.5% of the samples, and 42,000 idle tails changed nothing measurable†. Receiving, recording and acknowledging one follower's message is about 2%.
The fixed cost belongs to the cycle: workers took 44, 35 and 24 µs with cycles of 2, 4 and 16 ms†, which is about 250 µs for each cycle of a worker. The kernel's scheduling and sockets are half of that.
The rest is spread over all functions, probably because their code and data have left the caches. A WAL sync takes 85 µs and three context switches.

## Kept

| Change | Before (µs) | After (µs) | Of |
|---|---|---|---|
| Checkpoints do not compress under CPU pressure (f6cce84b) | 5.7, 4.8 | 1.4, 1.4 | The checkpoint thread; a tenth of the process |
| The [optimized build](build-settings.md) also trains with TLS and tokens (c1c240cc) | 30.1, 26.4, 27.7 | 28.7, 25.1, 26.2 | The workers of that build |

- **Compression.** Fragments were already uncompressed above 12 MB/s for each worker, a rate that a small machine never reaches. In long cycles the limit is now an eighth of that. On the real machines,
  a checkpoint had been a burst of 230 ms every five seconds, in a build without LTO. The price is 2.6 times the hot bytes, in writes, on the disk and in snapshots, and their first read bypasses the page cache.
  Compression resumes when uploads are behind. The effect on latency, on resumes and on rebuilds was not measured on real machines.
- **Training.** No training request had used TLS or a token, so those paths were compiled as cold code.

## The build matters more than any function

| Workers, against a release build | Change |
|---|---|
| Incremental, without LTO, as for quick experiments | +27% |
| The executable's code in huge pages | -1%, -2% |
| Fat LTO and one codegen unit | -6%, -7%; a third pair was disturbed |
| Profile-guided, with the earlier training | -15%, -12% |

## Measured and not kept

Each is one pair of runs. The switches were temporary, and most only show what a real change could gain at best.

| Experiment | Workers | Verdict |
|---|---|---|
| No verification of entries and proposals before they are applied | -0.6% | These [checksums](cost-of-release-0.4.md) cost nearly nothing here, because the next step needs the same cache lines |
| No session tags | -2%, and 812 peer bytes instead of 848 | A router's retry of a stored append would then look like a client's duplicate |
| Followers defer 36 KiB, not 12 | -2% | [Longer bursts](follower-bursts.md) for a gain near the noise |
| The allocation cache holds blocks of up to 20 KiB | -0.7%, and -2% in another pair | Not established. One build with it also crashed the compiler, twice |
| No repeated prefetching of groups in a flush | -0.8% | It gains as much in saturation |
| No prefetching in the allocation cache | +2.5% | |
| No prefetching at all | +11% | |
| `node.threads=1` | -18%, and half the context switches | It leaves one core for an overload |

## Single requests

Routed single POSTs took about as long as batches†, and forwarding on three nodes added 6 µs† and 500 peer bytes. Two costs appear only in a large cluster without routing:

- Each group then has a session for every worker of the cluster. With 96 imitated sessions the workers took 4% and 8% longer, spread over lookups, prefetching and checkpoints.
- Up to 100 nodes form a full mesh. Thirty overloaded local nodes wrote to a peer four times for each append, so nearly every message was a packet. Those writes and their reads were a fifth of the samples.
  The [grid](forwarding-grid.md) would have about a third of the links at 48 nodes, and one more hop. It was not tried there.

## What stands in the way

No part of an append that could be omitted has more than 3% of the samples. The largest are the followers' apply (5%), TLS apart from its cipher and system calls (3%), and parsing a batch (3%).
The 244 peer bytes beside the payloads were not reduced: that needs names and producer IDs that a link interns, and bytes cost less than packets.
