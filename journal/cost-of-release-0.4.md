# What the fixes of release 0.4 cost

## Problem

The fixes add work to the main job: a [permit for each proposal](proposal-permits.md) and [request](request-permits.md), [checksums of all stream bytes](data-checksums.md),
[watermarks for timers](delay-watermarks.md), and a [saved commit of idle groups](bugs/idle-group-records-no-commit.md). Together they may cost at most 10% of release 0.3's figures.

## Method

Plain release builds of 61ca79ea and eca25166 alternated three times on an otherwise idle virtual machine with 32 AMD EPYC cores. Release 0.3's generator drove both.
Each run has three two-core nodes, and 10 s of load after a warm-up of 6 s. CPU time is summed over the nodes. The fixes were timed only together.

```sh
BENCHMARK_PROGRAM=BUILD/tailwater BENCHMARK_GENERATOR=OLD_BUILD/tailwater scripts/benchmark.sh chat-2000 json-60000 routed-100000 overload-chat-240000
```

## Result

| Scenario | Figure | 61ca79ea | eca25166 | Ratio of medians |
|---|---|---|---|---|
| `chat-2000` | p50 (ms) | 1.1, 1.1, 1.1 | 1.1, 1.1, 1.1 | 1.00 |
| | p99 (ms) | 1.7, 1.7, 1.6 | 1.7, 1.7, 1.8 | 1.00 |
| | CPU time for each append (µs) | 784, 793, 774 | 809, 798, 818 | 1.03 |
| `json-60000` | p50 (ms) | 5.8, 5.7, 5.6 | 5.8, 5.6, 6.0 | 1.02 |
| | p99 (ms) | 13.0, 11.3, 10.3 | 11.6, 10.6, 12.2 | 1.03 |
| | CPU time for each append (µs) | 62.7, 62.9, 59.8 | 64.1, 60.5, 66.7 | 1.02 |
| `routed-100000` | p50 (ms) | 4.8, 4.8, 4.4 | 4.9, 4.7, 5.2 | 1.02 |
| | p99 (ms) | 9.7, 8.7, 7.6 | 9.6, 8.6, 10.7 | 1.10 |
| | CPU time for each append (µs) | 39.3, 40.1, 35.6 | 41.6, 39.0, 44.2 | 1.06 |
| `overload-chat-240000` | Stored appends/s | 160,000, 183,000, 214,000 | 157,000, 195,000, 159,000 | 0.87 |
| | p99 of a light client (ms) | 120, 455, 204 | 90, 172, 70 | 0.44 |

No run had a violation. Below saturation, the fixes cost 2-6% more CPU time. All ranges overlap, apart from the CPU time at 2,000 appends/s.

The saturated rate seemed to have fallen by 13%, but release 0.3's own runs differ by a third. Seven more pairs on another such machine, with 205de340, show no difference. The host disturbed the sixth pair.

| Build | Thousands of stored appends/s | Median |
|---|---|---|
| 61ca79ea | 164, 158, 157, 196, 175, 112, 206 | 164 |
| 205de340 | 154, 152, 190, 190, 175, 156, 166 | 166 |

## With checksums of log entries

2fda235d adds two CRCs for each entry and replica. Four pairs of 61ca79ea and 2c0ca986 ran on a third machine. Its CPUs waited 12-73 s for the host in each run of 37 s, so the latencies say little.

| Scenario | Figure | 61ca79ea | 2c0ca986 |
|---|---|---|---|
| `routed-100000` | CPU time for each append (µs) | 43.1, 42.3, 42.8, 42.5 | 45.9, 46.1, 45.7, 44.1 |
| | p99 (ms) | 12.2, 13.8, 18.9, 12.9 | 14.7, 18.4, 12.1, 18.0 |
| `tls-60000` | CPU time for each append (µs) | 69.9, 68.9, 70.3, 68.9 | 67.4, 72.0, 69.4, 71.9 |
| | p99 (ms) | 16.5, 29.1, 17.0, 15.2 | 389, 17.8, 12.3, 19.3 |

Routed appends take 7% more CPU time than in release 0.3. The run with 389 ms had the longest wait for the host, but release 0.3 stayed at 29 ms with nearly as much. Large appends and the peak were not timed.
