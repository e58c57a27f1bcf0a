# Three small nodes beside release 0.1

Three nodes with two cores each deliver 150,000 routed chat appends/s at a p99 of 7-9 ms, in runs of 10 s. Batches met their target in one run of three.
[Peers](comparison-with-peers.md) compares other systems, and [the whole peak](peak-with-routing.md) covers separate machines and [cluster size](peak-with-routing.md#cluster-size).

## Latest runs

Profile-guided builds of `e618274` (new) and `19a923d` (old), before and after the [third round of CPU changes](cpu-per-append.md#a-third-round), alternating.
The CPUs and the load are those of the method below. The first three rows ran for 10 s after 6 s of warm-up, and the others for 6 s after 4 s. Rates and CPU time
are the nodes' own counters over that time. The machine's CPUs waited 10, 59 and 19 s for the host in the three rounds, of 200-216 s each. No run had a violation.

| Scenario | Build | Stored (thousands/s) | p99 (ms) | CPU (µs) | Result |
|---|---|---|---|---|---|
| `routed-150000` | New | 150, 149, 151 | 7.4, 9.1, 7.5 | 23.5, 26.1, 23.5 | Meets 15 ms |
| `routed-batches-350000` | New | 348, 313, 348 | 97, 7,340, 29 | 15.3, 17.7, 15.1 | **Missed** in runs 1 and 2 |
| | Old | 286, 252, 297 | 10,486, 10,945, 7,406 | 19.2, 21.6, 18.6 | Left 63,000-628,000 appends unacknowledged |
| `routed-280000` | New | 277, 245, 277 | 24, 5,014, 23 | 19.4, 19.1, 18.8 | Run 2 had 4,380 retries |
| | Old | 281, 249, 280 | 338, 5,112, 2,490 | 20.4, 23.3, 20.3 | Run 2 had 506 retries |
| `routed-340000`, with six generator threads | New | 333, 287, 327 | 369, 5,472, 4,424 | 17.1, 19.9, 17.8 | **Misses** 16 µs |

## Before the third round

Commit `3e9727c` from `scripts/build-optimized.sh`, by the method below. It includes the fix of [followers' bursts](follower-bursts.md) and the
[write delay](write-delay.md). The three builds alternated. Each round lost 0.3-2.3 CPU-seconds to the host. No run had a violation.

| Scenario | Build | p50 (ms) | p99 (ms) | p99.9 (ms) | Result |
|---|---|---|---|---|---|
| `routed-150000` | Profile-guided | 4.9, 4.9, 5.3 | 13.5, 11.1, 11.4 | 25, 15, 15 | Meets 15 ms |
| | Plain release | 5.8, 5.4, 5.4 | 29.3, 13.9, 13.0 | 67, 22, 17 | **Missed** in run 1 |
| | Release 0.1 | 9.5, 10.2, 13.3 | 18.0, 27.8, 37.6 | 23, 55, 62 | Missed |
| `chat-2000` | Profile-guided, as below | 1.2 | 3.1 | 4.6 | **Misses** 3 ms; not repeated, and the cause is unknown |
| `chat-100000` | | 6.0 | 10.0 | 13 | Meets 25 ms |
| `http1-30000` | | 4.3 | 7.3 | 11 | Meets 25 ms |
| `viral-20000` | | 11.9 | 26.8 | 38 | Meets 75 ms |
| The chat beside it | | 9.7 | 16.9 | 20 | Meets 25 ms, but its p50 has tripled |
| `kill-30000` | | 5.2 | 9.5 | 31 | Writes paused for 69 ms |
| `routed-batches-350000` | | 1,942, 53, 16 | 11,076, 7,045, 4,293 | | **Missed**: 268,000, 316,000 and 327,000/s. Run 1 left 485,000 appends unacknowledged |
| `routed-batches-280000`, 6 s | | 7.0 | 18.7 | 27 | 17.2 µs for each append |
| `routed-280000`, 6 s | | 11.5 | 107 | 330 | 20.4 µs for each append **misses** 16 µs |
| `overload-chat-240000`: the light client | | | 152 | | 222,000/s stored; 603 MiB; at most 12 ms from the third second afterwards |

An idle node used 0.034 cores and 85-95 MiB. The remaining sections are from an earlier commit, which they call current.

## Method

```sh
scripts/benchmark.sh routed-150000 kill-30000   # any scenarios, at any rate; needs 24 CPUs, curl and jq
scripts/benchmark.sh default features overload  # the three groups of scenarios
BENCHMARK_PROGRAM=OLD_BUILD/tailwater BENCHMARK_GENERATOR=target/release/tailwater scripts/benchmark.sh chat-100000
```

| Part | Value |
|---|---|
| Machine | One virtual machine with 32 AMD EPYC cores (family 25), 125 GiB, ext4 and Linux 6.18, running nothing else |
| Cluster | A new one for each scenario: three nodes pinned to two cores each (four for `viral`), three replicas, fsync on, default settings |
| Load | [Chat traffic](../docs/benchmarking.md#workloads) over loopback and HTTP/2 without TLS. Requests go to the stream's leader in `routed` scenarios, and otherwise to a random node. The generator and the object store have other cores. |
| Timing | 6 s of warm-up, then 10 s measured (7 s for `kill`, 14 s for `overload`). Latency runs from an append's scheduled time to its delivery, or to its acknowledgement if there are no readers. |
| Versions | Current is commit `7ddda58`, and release 0.1 is `f4a54b4`. The current generator drove both. Release 0.1 has no route map, so its `routed` runs are unrouted. |
| Runs | Three of each version, alternating, listed in order. The current runs (205 s each) lost 8, 10 and 1 CPU-seconds to the host's other tenants, and those of release 0.1 (92 s each) lost 1, 6 and 0.3. |

**The targets ask for runs of five minutes.** Ten seconds on an empty cluster hide much of the tail latency, so "met" holds only for these
short runs. Loopback also hides the cost of a network. A dagger (†) marks figures that were measured for release 0.1, with its generator, and not repeated.

## Throughput and latency

No run reported a verification violation. Except for batches, every append was acknowledged, and the rate was within 1.5% of the scenario's (4% for `chat-2000`).

| Scenario | p99 target (ms) | Version | p50 (ms) | p99 (ms) | p99.9 (ms) | Result |
|---|---|---|---|---|---|---|
| `chat-2000` | 3 | Current | 1.1, 1.1, 1.1 | 1.8, 1.9, 1.8 | 3.8, 4.6, 4.6 | Met |
| | | 0.1 | 1.0, 1.1, 1.1 | 1.6, 1.9, 1.6 | 4.0, 3.8, 4.2 | Met |
| `chat-100000` | 25 | Current | 5.0, 5.3, 4.6 | 16.4, 21.4, 17.3 | 22.8, 30.6, 25.2 | Met |
| | | 0.1 | 8.6, 8.2, 8.3 | 21.2, 14.1, 13.2 | 44.3, 18.0, 17.3 | Met |
| `http1-30000`: HTTP/1.1 | 25 | Current | 3.9, 4.0, 3.8 | 8.9, 8.9, 9.3 | 12.5, 12.0, 13.2 | Met |
| | | 0.1 | 6.9, 6.8, 6.9 | 10.6, 10.4, 11.1 | 13.4, 12.6, 15.2 | Met |
| `routed-100000` | | Current | 3.6, 3.8, 4.0 | 13.5, 14.3, 19.2 | 22.8, 21.0, 29.1 | |
| `routed-150000` | 15 | Current | 4.8, 5.6, 4.8 | 25.9, 30.1, 25.0 | 36.4, 47.1, 43.0 | **Missed** |
| | | 0.1 | 10.8, 11.3, 12.8 | 24.1, 27.0, 169 | 31.0, 36.9, 510 | **Missed** |
| `viral-20000`: a stream with 50,000 readers | 75 | Current | 8.4, 7.6, 8.1 | 24.3, 22.7, 24.2 | 44.3, 34.6, 42.8 | Met |
| | | 0.1† | 7.0, 7.6, 7.4 | 24.1, 49.2, 24.6 | 38.1, 59.1, 41.7 | Met |
| `viral-20000`: the chat beside it | 25 | Current | 3.3, 3.1, 3.1 | 8.8, 8.3, 9.0 | 11.5, 10.8, 12.2 | Met |
| | | 0.1† | 2.4, 2.4, 2.5 | 7.5, 25.2, 7.4 | 9.8, 50.9, 9.9 | Missed in run 2 |

The viral stream's readers share HTTP/2 connections, as behind an edge proxy, because a process could open only 20,000 files.

## Batches

The target is 350,000 appends/s without readers at p99 ≤ 50 ms. It is **missed**: both versions saturate below that rate.
The current version also fell behind 250,000/s in one run; the cause is unknown. The generator stops 3 s after the load ends.

| Scenario | Version | Stored (thousands/s) | p50 (ms) | p99 (ms) | Unacknowledged at the end (thousands) |
|---|---|---|---|---|---|
| `routed-batches-350000` | Current | 284, 320, 257 | 1,229, 354, 1,597 | 10,355, 9,175, 11,338 | 394, 17, 614 |
| | 0.1 | 278, 228, 219 | 1,597, 3,850, 4,653 | 11,534, 11,731, 12,386 | 649, 1,140, 1,483 |
| `routed-batches-250000` | Current | 246, 249, **195** | 11.8, 15.3, 98.3 | 393, 130, **11,665** | 0, 0, **415** |
| `batches-250000` | 0.1† | 250, 248, 249 | 19.1, 25.1, 26.5 | 58.4, 401, 733 | 0, 0, 0 |

## Overload

`overload-chat-240000` offers 240,000 appends/s, with five in flight for each producer. Only a second, light client with 500 appends/s is verified.
The current figures are **worse** than release 0.1's, though the two were not measured alternately. No run had an election campaign.

| Measure | Current | Release 0.1† |
|---|---|---|
| Stored (thousands/s) | 178, 217, 152 | 194, 210, 217 |
| The light client's p99 during the load (s) | 6.8, 5.2, 9.1 | 3.2, 1.3, 1.7 |
| Its p99 in the worst second after the load (s) | 9.1, 6.3, 12.3 | Not recorded |
| Its p99 from the fifth second after the load (ms) | At most 6.3 | Under 6 |
| Its retries | 0, 0, 0 | 81, 29, 42 |
| Peak resident memory of a node (MiB) | 765, 765, 751 | At most 787 |

The target is 90% of the saturated throughput at twice the capacity, and a normal p99 within 2 s of the backlog's end. This scenario offers
less than twice the capacity, so the target is **not measured** for the current version. On three 1-core nodes, release 0.1† missed it
for chat, with 86%, or 72% with immediate retries.

## Other targets

| Target | Current | Release 0.1† | Result |
|---|---|---|---|
| No write pause above 200 ms after `kill -9` (`kill-30000`) | 49, 51, 52 ms | 59-65 ms | Met; a silent node [takes longer to detect](failure-cases.md#fault-runs-of-release-01) |
| An idle node uses ≤ 0.1 core and ≤ 200 MiB (`idle`) | 0.030, 0.033, 0.030 cores; 86-98 MiB | 0.039-0.042 cores; 82-92 MiB | Met |
| ≤ 16 µs of CPU for a delivered append at saturation, summed over nodes | Not measured | [28 µs](cpu-per-append.md#result) at 100,000/s | |
| Batches saturate at 2.5 times the rate of [NATS JetStream](comparison-with-peers.md) | Not measured | Under 2 times | |
| An idle tail takes ≤ 2 KiB | Not measured | [0.9-1.7 KB](http-connections.md) | |

One client process should sustain 5,000 conversations at p99 ≤ 100 ms in TypeScript, and 2,000 at 250 ms in Python.
Both **missed** that on a busy machine; with 2,000 conversations, p99 was 58-110 ms in TypeScript and 274-1,545 ms in Python.
On an idle one, [TypeScript](typescript-batching.md#the-spikes) and [Python](python-client.md) later met it.
[Capacity and cost](cost-model.md#measurements) measures disk use and object-store costs.

## Other features, in release 0.1

These were not repeated for the current version. The `long-poll-30000`, `history`, `operations` and `large` scenarios ran on a busy machine.
In `cold` scenarios, the bytes are only in the object store, whose latency is 30 ms at p50 and 200 ms at p99.

| Scenario | Load | Release 0.1† |
|---|---|---|
| `json-60000` | Chat on JSON streams | p99 17.3, 12.2, 14.7 ms |
| `tls-60000` | Chat with a token, and TLS on client and peer ports | p99 14.5, 13.8, 15.5 ms |
| `long-poll-30000` | Chat with long-poll readers | p99 18.3, 17.2 ms |
| `viral-long-poll-20000` | 50,000 long-poll readers of one stream | p99 47.6, 39.9, 44.8 ms; 121, 152, 154 ms on one node |
| `stall-30` | 60,000 appends/s while the object store stalls for 30 s | p99 12.4, 12.3, 12.2 ms; 16.0, 19.5, 75.8 ms in the second of the drain |
| `history-hot-5000`, `history-cold-1000` | Complete reads of 64 KiB conversations | p99 5.5, 18.7, 6.0 ms hot; 153, 150 ms cold |
| `operations-200000` | 2,048 requests in flight | 110,000-126,000 creates/s; 68,000-70,000 reads/s; 18,000-27,000 forks/s |
| `large-hot-1024`, `large-cold-1024` | One stream of 1 GiB | Appends at 107-108 MB/s; reads at 336-348 MB/s hot and 56-62 MB/s cold |
