# What release 0.3 costs a small cluster

## Problem

The features and fixes of release 0.3 may cost three small nodes at most 10% of release 0.2's figures. The first comparison showed more than that
in an overload, and seemed to show it in the tail of `chat-100000`.

## Method

`scripts/benchmark.sh` on an otherwise idle virtual machine with 32 AMD EPYC cores, by the [small cluster's method](small-cluster-runs.md#method). Each table is from
one machine, and its builds alternated. The newest build's generator drove all. Release 0.2 is `fe32525d`. CPU time is summed over the nodes.

```sh
BENCHMARK_PROGRAM=OLD_BUILD/tailwater BENCHMARK_GENERATOR=target/release/tailwater scripts/benchmark.sh chat-100000
```

## The first comparison

Plain release builds. The host disturbed release 0.2's first run.

| Scenario | Figure | Release 0.2 | `c6ba2d10` |
|---|---|---|---|
| `chat-2000` | p99 (ms) | 14.6, 9.3, 1.7 | 4.0, 2.1, 4.3 |
| `http1-30000` | p99 (ms) | 30.5, 8.5, 8.8 | 8.3, 10.2, 8.6 |
| `chat-100000` | p99 (ms) | 4,227, 11.6, 10.6 | 46.3, 16.8, 16.8 |
| `routed-340000` | Stored (thousands/s) | 246, 234, 272 | 202, 241, 222 |
| `viral-20000` | p99 (ms) | 40.2, 27.8, 29.2 | 27.3, 28.2, 27.0 |
| `kill-30000` | Longest write pause (ms) | 66, 55, 46 | 54, 85, 54 |
| `idle` | Cores; resident MiB | 0.040-0.063; 102-114 | 0.053-0.062; 109-124 |

## The cause

| Scenario | Figure | Release 0.2 | `f42f814f` | The same with `peer.compression=false` |
|---|---|---|---|---|
| `chat-100000` | p99 (ms) | 15.3, 10.7, 11.1 | 15.1, 10.8, 11.9 | 16.5, 11.1, 12.2 |
| | CPU (µs) | 43.8, 40.2, 40.4 | 45.8, 40.4, 42.5 | 46.9, 41.3, 41.8 |
| `routed-340000` | Stored (thousands/s) | 203, 277, 277 | 181, 242, 238 | 230, 240, 251 |
| | CPU (µs) | 28.3, 21.0, 21.2 | 31.1, 23.5, 24.0 | 24.8, 23.7, 22.7 |

The tail of `chat-100000` did not repeat. On a machine that runs nothing else, one build's CPU time still moves by a third between runs, and the p99
follows it. With `perf` running, one more pair had 11.2 and 16.1 ms, and a pair at 240,000 routed appends/s had 25.5 and 25.4 µs.

| Guess | Result |
|---|---|
| Compression between nodes | Wrong. These nodes share a zone, so it is off, and the setting changes neither the bytes nor the time |
| Long cycles | Wrong. `tailwater_cycle_seconds` was zero in every sample |
| More checkpoints | Wrong. 12-15 against 12-13 in 9 s, and their thread takes no more time |
| State checksums | 0.2 µs, or 1% at saturation |
| **Sessions** | About 1.2 µs, estimated from the functions below |

Since `0532cd96`, an append with a producer also carries its router's session, so that a retry inside the cluster is not answered as a duplicate. Each
replica therefore decodes the tag, finds a second row, and changes a queue of outcomes. The messages between nodes grew by 3%.

| Samples for each append at 240,000/s (µs) | Release 0.2 | `f42f814f` |
|---|---|---|
| `streams::sessions` | 0.01 | 0.25 |
| Its binary searches | 0 | 0.14 |
| `streams::cache` | 0.39 | 0.60 |
| Decoding operations, and collecting a follower's batch | 0.54 | 0.88 |
| `replication::apply` | 0.40 | 0.53 |

The overloaded runs end with violations, which the script had only counted. In all nine they were `late_delivery`: a reader was still behind 3 s after the load ended.

## Two changes

The sessions stay, because they prevent a wrong answer. Two changes remove some of their cache misses. Five rotating rounds ran `routed-340000` under `perf`.
The stored rate follows the host, and cannot resolve a percent, so the measure is the share of all samples in `streams`, in `replication`'s apply and prefetch, and in their containers.

| Build | Share of the samples (%) | Gain by itself | Stored (thousands/s) |
|---|---|---|---|
| Their parent | 15.6, 15.7, 15.8, 15.6, 15.8 | | 262, 177, 200, 249, 236 |
| `32ce1ee6`: the newest request needs no binary search, and an empty queue restarts at its first slot | 15.4, 15.6, 15.4, 15.4, 15.6 | 0.2% of all CPU time | 230, 179, 278, 264, 265 |
| `03ce9fbb`: a follower prefetches all sessions of a batch, not only the first | 15.2, 15.3, 14.9, 14.8, 15.1 | 0.4% | 196, 172, 284, 258, 235 |

Together they recover about a tenth of the cost. The second moved code between functions, so part of its gain may be attribution. Not built: a producer's row could
keep the tags of its appends in flight, which would save the second row, but needs a new cluster version.

## Beside the first version

The [baseline](baseline.md), `5e9ff2e`, alternated with the build of the second change. The machine's CPUs waited 27, 66 and 9 s for the host in the three rounds.

| Scenario | Version | p50 (ms) | p99 (ms) | CPU (µs) |
|---|---|---|---|---|
| `chat-30000` | First | 2.6, 1.9, 2.0 | 8.8, 6.8, 5.5 | 158, 160, 160 |
| | 0.3 | 5.3, 7.3, 5.2 | 9.0, 16.4, 8.6 | 103, 98, 98 |
| `chat-60000` | First | 4.7, 2.7, 5.2 | 69, 28, 61 | 90, 91, 89 |
| | 0.3 | 6.3, 7.2, 5.8 | 12.4, 14.6, 10.9 | 67, 67, 62 |
| `chat-100000` | First | 74, 14, 84 | 2,540, 196, 2,916 | 62, 58, 59 |
| | 0.3 | 6.7, 7.7, 6.4 | 14.0, 16.8, 11.7 | 46, 47, 44 |

The first version is faster at 30,000/s, because a busy worker now [waits to form batches](worker-pacing.md).

## The final comparison

Plain release builds. `idle` and `idle-tails` ran beside other scenarios, on other cores. The CPUs waited 3, 1 and 3 s for the host in release 0.2's rounds, and 3, 17 and 21 s in
the others, of which the last includes the five minutes below. The only violations were `late_delivery` in the overload.

| Scenario | Figure | Release 0.2 | `7b7ebbd6` | Median within 10% |
|---|---|---|---|---|
| `chat-2000` | p99 (ms) | 1.9, 1.8, 1.9 | 1.7, 2.0, 1.8 | Yes |
| `http1-30000` | p99 (ms) | 10.8, 7.7, 8.4 | 9.2, 8.8, 8.9 | Yes |
| `chat-100000` | p99 (ms) | 13.2, 11.0, 11.2 | 11.1, 13.1, 17.0 | **No**, but the ranges overlap |
| | CPU (µs) | 41.7, 40.0, 40.7 | 41.7, 43.2, 45.8 | Yes |
| `routed-340000` | Stored (thousands/s) | 221, 255, 234 | 262, 260, 223 | Yes |
| | Peak resident MiB | 579, 564, 539 | 541, 529, 533 | Yes |
| `viral-20000` | The viral stream's p99 (ms) | 27.3, 27.5, 26.1 | 28.3, 30.7, 31.0 | **No** |
| `kill-30000` | Longest write pause (ms) | 45, 52, 50 | 65, 70, 62 | **No** |
| `pause-30000` | Longest write pause (ms) | 780, 774, 779 | 771, 775, 772 | Yes |
| `idle` | Cores | 0.050, 0.052, 0.047 | 0.067, 0.081, 0.059 | **No** |
| | Resident MiB | 102-115 | 110-122 | Yes |
| `idle-tails-200000` | B for a stream and its tail | 4,734, 4,761, 4,871 | 4,603, 4,671, 4,745 | Yes |

The causes of the longer pause, the idle time and the viral stream's tail were not found. The store's bill was not measured. The overload's gain is within the noise, and not due to the two changes.

| Five minutes | Commit | p50, p99, p99.9 (ms) | p99 of the median and the worst second (ms) | CPU (µs) | Peak resident MiB |
|---|---|---|---|---|---|
| `routed-100000` | `7b7ebbd6` | 5.2, 13.1, 21.2 | 11, 45 | 43.1 | 400 |
| `routed-150000`, on the busy host below | `9f2676ca` | 16.6, 1,073, 3,523 | 377, 4,391 | 37.8 | 513 |

## On a busy host

This machine's CPUs waited 104-291 s for the host in each round. The two clients ran at once, on 16 cores each, for 15 s after their warm-up, each with the server of its own release.
Their producers were saturated, so these runs cannot show a difference of 10%.

| Load | Figure | Release 0.2 | `9f2676ca` |
|---|---|---|---|
| TypeScript, 5,000 conversations | p99 (ms) | 697, 306, 557 | 555, 618, 258 |
| Python, 2,000 conversations | p99 (ms) | 449, 342, 544 | 516, 597, 433 |
| `idle-tails-400000` | | Tails got 503, so the setup failed | The same |

A profile-guided build of `9f2676ca` stored 234,000, 281,000 and 282,000/s in `routed-appends-360000`. NATS, alternating with it, stored 120,000, 113,000 and 114,000/s.
