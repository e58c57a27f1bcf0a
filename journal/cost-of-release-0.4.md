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

## After the later fixes

Plain release builds of 61ca79ea and 982d7f83 alternated three times, by the method above, with release 0.3's generator. The virtual machine's CPUs waited 0.5, 343 and 1.1 s for the host
in release 0.3's runs, and 25, 151 and 0.5 s in the others, of about 170 s each. So the host disturbed the second pair, and less so the first run of 982d7f83. CPU time is for each append.
Later commits, which include changes to readers' admission and to waiting tails, were not timed.

```sh
BENCHMARK_PROGRAM=BUILD/tailwater BENCHMARK_GENERATOR=OLD_BUILD/tailwater scripts/benchmark.sh chat-2000 http1-30000 chat-65000 \
  chat-100000 routed-100000 routed-340000 viral-20000 kill-30000 pause-30000 idle
```

| Scenario | Figure | 61ca79ea | 982d7f83 | Ratio of medians |
|---|---|---|---|---|
| `chat-2000` | p50 (ms) | 1.1, 6.8, 1.1 | 1.2, 1.4, 1.2 | 1.09 |
| | p99 (ms) | 1.7, 21.2, 1.7 | 1.8, 9.0, 1.8 | 1.06 |
| | p99.9 (ms) | 4.2, 28.4, 3.3 | 3.2, 11.8, 3.1 | 0.76 |
| | CPU (µs) | 789.4, 970.5, 795.6 | 835.2, 939.5, 855.5 | 1.08 |
| `http1-30000` | p50 (ms) | 4.6, 9.2, 4.4 | 4.5, 11.6, 4.6 | 1.00 |
| | p99 (ms) | 13.3, 77.8, 7.8 | 9.0, 28.8, 8.4 | 0.68 |
| | p99.9 (ms) | 23.3, 177, 11.5 | 14.7, 38.9, 11.0 | 0.63 |
| | CPU (µs) | 112.0, 119.6, 106.2 | 116.7, 129.7, 115.7 | 1.04 |
| `chat-65000` | p50 (ms) | 5.6, 7.4, 5.9 | 5.9, 6.0, 5.6 | 1.00 |
| | p99 (ms) | 11.1, 110, 11.0 | 11.7, 13.1, 10.6 | 1.05 |
| | p99.9 (ms) | 16.1, 182, 14.0 | 15.9, 16.6, 13.6 | 0.99 |
| | CPU (µs) | 54.1, 62.0, 56.5 | 60.2, 61.7, 54.9 | 1.07 |
| `chat-100000` | p50 (ms) | 5.8, 11.5, 6.1 | 6.4, 6.8, 6.0 | 1.05 |
| | p99 (ms) | 10.4, 27.6, 11.4 | 12.2, 17.5, 12.6 | **1.11** |
| | p99.9 (ms) | 13.9, 39.4, 14.8 | 17.5, 27.5, 17.7 | **1.20** |
| | CPU (µs) | 39.4, 45.1, 42.0 | 43.0, 46.3, 40.7 | 1.02 |
| `routed-100000` | p50 (ms) | 4.6, 5.7, 4.9 | 4.9, 6.9, 4.7 | 1.00 |
| | p99 (ms) | 7.7, 13.2, 9.7 | 8.8, 16.8, 8.0 | 0.91 |
| | p99.9 (ms) | 11.1, 17.4, 13.7 | 12.2, 22.1, 11.0 | 0.89 |
| | CPU (µs) | 37.5, 43.9, 40.7 | 41.2, 45.6, 37.9 | 1.01 |
| `routed-340000` | Stored (thousands/s) | 289, 138, 216 | 240, 204, 257 | 1.11 |
| | CPU (µs) | 20.1, 37.3, 26.1 | 23.8, 27.1, 22.1 | 0.91 |
| | Peak resident MiB | 534, 497, 541 | 559, 551, 555 | 1.04 |
| | Unacknowledged at the end (thousands) | 53, 2,585, 1,343 | 807, 1,695, 484 |  |
| | Retries | 0, 53,833, 839 | 0, 17,532, 3,553 |  |
| | `late_delivery` violations | 2, 372, 173 | 820, 440, 546 |  |
| `viral-20000` | The viral stream's p50 (ms) | 10.4, 14.0, 11.2 | 11.8, 14.4, 10.3 | 1.05 |
| | The viral stream's p99 (ms) | 23.7, 41.0, 29.6 | 35.6, 35.3, 25.2 | **1.19** |
| | The viral stream's p99.9 (ms) | 42.5, 58.9, 42.0 | 55.0, 42.5, 35.3 | 1.00 |
| | The chat's p50 (ms) | 6.6, 8.1, 6.7 | 7.0, 8.6, 6.6 | 1.04 |
| | The chat's p99 (ms) | 12.4, 23.0, 12.9 | 20.5, 18.7, 12.7 | **1.45** |
| | The chat's p99.9 (ms) | 14.9, 31.4, 15.7 | 28.8, 23.4, 15.6 | **1.49** |
| | CPU (µs) | 183.8, 199.9, 195.3 | 198.2, 217.4, 186.7 | 1.01 |
| `kill-30000` | Longest write pause (ms) | 60, 71, 73 | 49, 34, 41 | 0.58 |
| | p99 (ms) | 8.8, 33.5, 9.8 | 13.0, 9.2, 9.2 | 0.94 |
| `pause-30000` | Longest write pause (ms) | 781, 793, 774 | 761, 745, 774 | 0.97 |
| | p99 (ms) | 578, 598, 586 | 565, 553, 561 | 0.96 |
| `idle` | Cores for each node | 0.047, 0.066, 0.060 | 0.076, 0.047, 0.059 | 0.98 |
| | Resident MiB of the median node | 111, 112, 111 | 119, 119, 121 | 1.07 |

The tails of `chat-100000` and `viral-20000` **miss the 10%** in the median, although their ranges overlap release 0.3's. In the one quiet pair, the third, `viral-20000` is no slower, so the host
is the likely cause. The p99 of `chat-100000` is 11% higher in that pair too, so this cost may be real. Its cause was not investigated.

Below saturation, the median CPU time is 1-8% higher. An idle node holds 8 MiB more, and writes resume sooner after a kill in every run. The overload's rate varies too much to show a difference.
The only violations were `late_delivery` in the overload, where 982d7f83 had more of them in every run.

## Beside the first version

The [baseline](baseline.md), 5e9ff2e, built without `--locked`, alternated three times with 982d7f83 on another such machine. The script and the generator of 982d7f83 drove both.
The CPUs waited at most 0.2 s for the host in each run. No run had a violation or a retry.

```sh
BENCHMARK_PROGRAM=BUILD/tailwater BENCHMARK_GENERATOR=NEW_BUILD/tailwater scripts/benchmark.sh chat-30000 chat-100000
```

| Scenario | Version | p50 (ms) | p99 (ms) | p99.9 (ms) | CPU (µs) | Peak resident MiB |
|---|---|---|---|---|---|---|
| `chat-30000` | First | 1.5, 1.6, 1.7 | 11.4, 4.4, 5.1 | 42.8, 7.4, 7.6 | 155, 154, 159 | 235, 219, 237 |
| | 982d7f83 | 5.1, 5.2, 5.3 | 8.6, 8.6, 8.8 | 11.4, 11.2, 11.6 | 93.6, 95.3, 93.9 | 243, 253, 254 |
| `chat-100000` | First | 12.6, 5.3, 26.8 | 131, 103, 352 | 229, 152, 799 | 56.5, 58.0, 57.6 | 331, 317, 338 |
| | 982d7f83 | 6.0, 6.3, 6.5 | 11.5, 13.4, 14.1 | 16.1, 18.6, 19.8 | 41.5, 43.4, 44.2 | 331, 323, 321 |

At 100,000/s, the median p99 is a tenth of the first version's, with 25% less CPU time. At 30,000/s, the first version still has the lower latency, for 65% more CPU time,
because a busy worker now [waits to form batches](worker-pacing.md).

## The fixes of hangs and outages

11ca547c alternated three times with 9521f151 on a quiet 32-core machine, as release builds, with `scripts/benchmark.sh`. It has the fixes of disk space, repairs, cold waits and timers, which each add a check
to the path of an append. It lacks the later probes for retention (4ba06035). The fixes were not timed one by one, and not on a cluster.

| Scenario | Version | Stored (thousands/s) | p50 (ms) | p99 (ms) | CPU (µs) |
|---|---|---|---|---|---|
| `chat-60000` | 9521f151 | 60, 59, 60 | 5.7, 6.0, 5.6 | 13.0, 11.5, 10.7 | 61, 65, 60 |
| | 11ca547c | 60, 60, 59 | 6.2, 5.9, 5.6 | 12.1, 11.4, 11.0 | 66, 62, 61 |
| `routed-batches-250000` | 9521f151 | 252, 223, 246 | 16, 36, 10 | 659, 8,389, 317 | 21.9, 25.1, 21.8 |
| | 11ca547c | 219, 250, 249 | 1,368, 7.9, 7.9 | 8,651, 44, 205 | 26.7, 20.7, 20.6 |
| `routed-appends-300000` | 9521f151 | 247, 302, 277 | 717, 58, 221 | 9,175, 4,882, 7,668 | 23.4, 19.5, 20.9 |
| | 11ca547c | 242, 281, 284 | 1,876, 68, 111 | 10,748, 3,523, 7,012 | 23.8, 20.9, 20.6 |

No difference exceeds the spread of the runs. The last two scenarios were at this machine's capacity, and three of their twelve runs ended with unacknowledged writes, two of them with 11ca547c. None had a violation.

## The release

d0a8ce37 alternated three times with 61ca79ea, by the [method above](#after-the-later-fixes). It lacks only a fix of the archive (d48d01ac). The CPUs waited 0.6, 24 and 30 s for the host in release 0.3's runs of 150 s, and 37, 32 and 18 s in the others.

| Scenario | Figure | 61ca79ea | d0a8ce37 | Ratio of medians |
|---|---|---|---|---|
| `chat-2000` | p99 (ms) | 1.7, 1.8, 1.8 | 1.9, 3.8, 2.2 | **1.22** |
| | CPU (µs) | 801, 817, 827 | 881, 909, 878 | 1.08 |
| `http1-30000` | p99 (ms) | 10.7, 8.4, 10.3 | 8.7, 8.2, 8.3 | 0.81 |
| | CPU (µs) | 112, 113, 118 | 126, 110, 112 | 0.99 |
| `chat-100000` | p99 (ms) | 13.1, 15.9, 16.5 | 14.2, 12.5, 16.9 | 0.89 |
| | CPU (µs) | 40.7, 45.0, 47.3 | 43.2, 43.3, 46.2 | 0.96 |
| `routed-100000` | p50 (ms) | 4.7, 5.9, 4.7 | 5.2, 4.9, 5.2 | **1.11** |
| | p99 (ms) | 8.6, 11.8, 7.8 | 11.1, 9.9, 11.6 | **1.29** |
| | CPU (µs) | 37.6, 44.9, 38.2 | 43.4, 42.0, 42.2 | 1.10 |
| `routed-340000` | Stored (thousands/s) | 267, 178, 246 | 187, 224, 164 | **0.76** |
| | Peak resident MiB | 545, 521, 531 | 535, 553, 525 | 1.01 |
| `viral-20000` | The viral stream's p99 (ms) | 30.2, 24.8, 25.9 | 38.1, 32.1, 26.6 | **1.24** |
| | The chat's p99 (ms) | 13.0, 12.7, 13.1 | 22.1, 14.5, 13.0 | **1.12** |
| `kill-30000` | Longest write pause (ms) | 539, 62, 51 | 59, 45, 39 | 0.73 |
| | p99 (ms) | 8.5, 9.3, 10.7 | 11.6, 11.6, 9.3 | **1.25** |
| `pause-30000` | Longest write pause (ms) | 778, 771, 775 | 763, 779, 760 | 0.98 |
| `idle` | Cores for each node | 0.059, 0.057, 0.066 | 0.056, 0.065, 0.068 | 1.10 |

Five scenarios **miss the 10%** in a median. Only the ranges of `chat-2000` do not overlap. The host disturbed all runs but one, so these runs neither show nor rule out the other differences. The only violations were `late_delivery` in the overload, in both versions.

Five more pairs of `routed-340000` ran on a quiet machine, with the released code (260ba921). 61ca79ea stored 240, 247, 260, 271 and 236 thousand appends a second, and the release 238, 218, 255, 221 and 228.
That is 7% less in the median, and less in every pair, so a cost of about that size is probably real. Its cause was not examined.

The released code (b6390e48) alternated three times with 5e9ff2e, by [that method](#beside-the-first-version), on another machine. Its CPUs waited at most 0.2 s for the host in each run. No run had a violation or a retry.

| Scenario | Version | p50 (ms) | p99 (ms) | CPU (µs) |
|---|---|---|---|---|
| `chat-30000` | First | 1.5, 1.7, 1.8 | 7.7, 5.5, 5.9 | 151, 156, 158 |
| | b6390e48 | 5.1, 5.1, 5.2 | 8.6, 8.6, 8.7 | 95, 97, 100 |
| `chat-100000` | First | 32, 29, 30 | 672, 457, 365 | 57.5, 57.7, 57.6 |
| | b6390e48 | 6.4, 6.2, 6.5 | 12.8, 11.4, 14.1 | 44.2, 42.3, 44.1 |
