# What reads at replicas cost

## Problem

Since release 0.4 (5b9a81a1), [followers serve reads and tails](replica-reads.md), writers are classified for fairness, and replicas fill a cache of receipts.
Together they may cost at most 10% of that release's figures. They were timed only together, as plain release builds, on virtual machines with 32 AMD EPYC cores.
The later [credit change](#the-credit-change) was timed against its parent. The first version was not timed.

## Three small nodes

5b9a81a1 and 939b17b4 alternated three times, with release 0.4's generator. The CPUs waited 0.5, 250 and 0.5 s for the host in release 0.4's runs of 150 s, and 0.4, 7.8 and 0.5 s in the others.
So the host disturbed the second pair, mostly release 0.4's run. CPU time is for each append, summed over the nodes. Memory is the largest node's peak.

```sh
BENCHMARK_PROGRAM=BUILD/tailwater BENCHMARK_GENERATOR=OLD_BUILD/tailwater scripts/benchmark.sh chat-2000 http1-30000 \
  chat-100000 routed-100000 routed-340000 viral-20000 kill-30000 pause-30000 idle
```

| Scenario | Figure | 5b9a81a1 | 939b17b4 | Ratio of medians |
|---|---|---|---|---|
| `chat-2000` | p99 (ms) | 1.7, 6.8, 1.7 | 1.8, 1.8, 1.7 | 1.06 |
| | CPU (µs) | 805, 886, 803 | 843, 887, 799 | 1.05 |
| | Memory (MiB) | 148, 145, 148 | 154, 146, 148 | 1.00 |
| `http1-30000` | p99 (ms) | 8.1, 29.3, 8.3 | 8.7, 10.0, 9.2 | **1.11** |
| | CPU (µs) | 113.1, 118.7, 111.1 | 114.8, 129.6, 118.5 | 1.05 |
| | Memory (MiB) | 251, 254, 248 | 245, 256, 245 | 0.98 |
| `chat-100000` | p99 (ms) | 13.0, 17.5, 14.8 | 12.2, 19.1, 12.7 | 0.86 |
| | CPU (µs) | 43.5, 47.7, 46.0 | 45.6, 50.9, 46.1 | 1.00 |
| | Memory (MiB) | 323, 325, 330 | 330, 351, 336 | 1.03 |
| `routed-100000` | p99 (ms) | 8.8, 40.4, 9.7 | 9.2, 11.6, 10.2 | 1.05 |
| | CPU (µs) | 39.2, 42.4, 41.7 | 41.3, 45.9, 42.4 | 1.02 |
| | Memory (MiB) | 317, 325, 319 | 350, 324, 348 | 1.09 |
| `routed-340000` | Stored (thousands/s) | 245, 166, 230 | 246, 172, 215 | 0.93 |
| | CPU (µs) | 23.4, 32.6, 24.6 | 23.3, 32.2, 26.4 | 1.07 |
| | Memory (MiB) | 551, 519, 547 | 560, 542, 563 | 1.02 |
| | `late_delivery` violations | 416, 338, 220 | 54, 659, 54 | 0.16 |
| `viral-20000` | The viral stream's p99 (ms) | 29.6, 38.9, 25.7 | 26.4, 27.5, 27.4 | 0.93 |
| | The chat's p99 (ms) | 12.6, 20.1, 12.5 | 13.1, 13.4, 13.1 | 1.04 |
| | CPU (µs) | 188, 200, 181 | 196, 215, 197 | 1.05 |
| | Memory (MiB) | 268, 283, 272 | 286, 276, 262 | 1.01 |
| `kill-30000` | Longest write pause (ms) | 42, 52, 41 | 48, 37, 45 | 1.07 |
| | p99 (ms) | 9.0, 10.6, 9.0 | 9.7, 8.6, 9.9 | 1.08 |
| `pause-30000` | Longest write pause (ms) | 745, 767, 761 | 914, 923, 904 | **1.20** |
| | p99 (ms) | 545, 582, 545 | 586, 569, 582 | 1.07 |
| `idle` | Cores for each node | 0.062, 0.059, 0.053 | 0.057, 0.052, 0.062 | 0.97 |
| | Resident MiB of the median node | 124, 122, 123 | 118, 121, 121 | 0.98 |

Two medians **miss the 10%**. The p99 of `http1-30000` is 7% and 11% higher in the two quiet pairs, so that cost is probably real. Its cause was not examined.
Below saturation, the median CPU time is 0-5% higher. Only the overload had violations or unacknowledged appends, in both versions.

## A paused leader

These runs of `pause-30000` give the longest write pause, in ms.

| Server | With readers | With `--readers none` |
|---|---|---|
| 5b9a81a1 | 754 | 750, 757 |
| 0c8aca54 | 917, and 924 with its own generator | 756, 755 |
| b6f54a6e, with its own generator | 763, 760, 758 | |

The first guess was that a router without subscriptions at the leader learns of its successor later. It was wrong: b6f54a6e fixes a [refused pre-vote](bugs/early-pre-vote-delays-election.md), and removes the difference.
That commit ran on another machine, without alternation. There, `kill-30000` paused writes for 56, 43 and 50 ms, at a p99 of 11.8, 12.5 and 11.6 ms.
That p99 is above both versions' in the first table, and these runs cannot tell the machine from the commit.

## Four million active streams

`spread-38000` ran for 150 s instead of 300, with release 0.4's generator. In the first three pairs, both versions ran at once on one disk, beside the restarts below. In the last, each ran alone.

| Figure | 5b9a81a1 | 0c8aca54 |
|---|---|---|
| Stored (thousands/s) | 25.5, 33.2, 38.0; alone 34.4 | 20.6, 33.3, 37.0; alone 37.3 |
| p99 (s) | 98, 58, 5.1; alone 43 | 113, 64, 25; alone 19 |
| CPU (µs) | 108.5, 86.4, 73.7; alone 84.1 | 127.6, 86.7, 76.2; alone 76.4 |
| Memory (MiB) | 698, 608, 603; alone 625 | 630, 634, 615; alone 561 |

This rate **overloads both versions**, so the [earlier p99 of 39 ms](many-active-streams.md), at 69 µs, did not reproduce. All runs but one of release 0.4 ended with unacknowledged appends, and none had a violation.
The shared runs favor release 0.4 and the last pair the newer build, so they neither show nor rule out a difference of 10%.

## Restarts and a power loss

An independent tester (a model) wrote a script that gives each of three nodes the peak's load for one node: 8,300 appends/s and 42,000 tails, with TLS and an ES256 token for each tail.
Each node has one core, of which a real-time process takes 40%, and its data in memory. Another 3,000 tailed streams are nearly idle, with an append about every 50 s.
The script restarts the nodes in turn, or kills one for 20 s. It passes if the chat's p99 is under 150 ms, no delivery takes over 2 s, and there is no violation.
Each version had its own generator. Three or four runs shared the machine, on disjoint cores. No run had a violation. Latencies are in ms.

| Fault | Version | Chat's p99 | Slowest in the chat | Slowest of the idle streams | Result |
|---|---|---|---|---|---|
| Restarts, 15 s apart | 5b9a81a1 | 434 | 3,473 | 1,958 | Fails |
| | 0c8aca54 | 57, 32, 30 | 557, 86, 65 | 369, 58, 47 | All pass |
| Restarts without a pause | 5b9a81a1 | 573 | 2,064 | 3,146 | Fails |
| | 0c8aca54 | 41, 38, 37 | 204, 244, 95 | 174, 139, 126 | All pass |
| The same, and a quarter of the load has a timeout of 200 ms | 5b9a81a1 | 115 | 1,294 | 1,868 | Passes |
| | 0c8aca54 | 44 | 166 | 132 | Passes |
| Power loss | 5b9a81a1 | 369 | 1,810 | 692 | Fails |
| | 0c8aca54 | 55 | 202 | **3,981** | **Fails** |

All three nodes restarted within the load of 200 s (75 s in release 0.4's runs without a pause). From the signal to the exit, a stop takes 30-51 s, against 14-15 s in release 0.4.
Four earlier runs of 0c8aca54 without a pause had only 75 s of load, which covered fewer than two stops. They passed, with a p99 of 93, 34 and 32 ms, and 69 ms with short timeouts.
The clients with short timeouts had 829 read timeouts in 200 s and 1,889 in that earlier run, against 24 in release 0.4's. The cause was not examined.

After the power loss, the idle streams' p99 is 627 ms, against 74 ms. The likely cause is that [idle readers wait up to 3 s](resume-tickets.md) before they reconnect. No run without that delay has confirmed it.

## Isolation of writers

Two more scripts of an independent tester (a model) passed on 0c8aca54, in one run each.

- Beside a flood of 200,000 appends/s on many connections, to three one-core nodes, 1,000 chat appends/s had a p99 of 19 ms. The limit is 500 ms.
- While the store stalled, one stream could fill only 32 MiB of a hot budget of 64 MiB, and none of 200 other streams' appends was refused.

## The credit change

49385e2e makes credit follow the bytes of busy clients. It alternated three times with its parent, each with its own generator, on a quiet host.

| Scenario | Figure | 4283a598 | 49385e2e |
|---|---|---|---|
| `routed-100000` | p99 (ms) | 11.6, 9.5, 8.5 | 8.6, 10.0, 9.5 |
| | CPU (µs) | 41.6, 40.4, 39.6 | 39.2, 42.4, 41.7 |
| `routed-340000` | Stored (thousands/s) | 253, 233, 244 | 253, 236, **192** |
| | Retries | 1,916, 0, 0 | **19,262, 29,390, 12,599** |
| | `late_delivery` violations | 59, 346, 167 | 294, 538, 493 |

Below saturation it has no measurable cost. In an overload it causes retries, and one run stored a fifth less. Neither was examined.
