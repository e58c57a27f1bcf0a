# Leader weights

## Problem

[Ejection](health.md) was all or nothing. In a run of 400,000 appends/s on a ring of 12 machines, one machine lost 0.8 cores to its
host. It was ejected, looked healthy without clients, returned to its full load and built a backlog, four times in 80 s. Seconds
around a transition had a p99 of 0.2-3.8 s, and calm ones 30-45 ms. While it was out, a neighbor led up to 80% more groups.

| That machine led | Its mean append time (others: 7-12 ms) |
|---|---|
| About 40 groups | 9 ms |
| About 110 | 15 ms |
| About 220 | 22-36 ms |

The first two rows are single seconds during a return. They suggested that the machine is useful with a part of its groups.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Signal | The node's mean commit delay against the median of its peers, which heartbeats carry. For that machine it was 20.6 ms against 5.8-9.7 | Acknowledgement delay. Single windows of healthy nodes reached 20-60 ms |
| Distance | Each node's shortest commit is subtracted, so a distant zone is not slow | Comparison within a zone, where a node has few peers |
| Which groups move | A hash gives each group a rank of 0-31, and a node accepts the ranks below its weight. All nodes agree without a message for each group, in elections too | The planner. Its rounds take seconds, and need the metadata group |
| Where to | A replica that accepts the group or has over twice the weight, and commits 1.25 times faster | Any fit replica, which may be saturated |

The weight falls by a quarter whenever the moving average of the ratio exceeds 1.4, and rises by one while it is below 1.2. A step takes
0.3 s after a restart, 1 s after slowness, and 10 s above a ceiling that each slow episode lowers by a quarter. One window counts
as a ratio of at most 2.5, so the share of stalled time matters and one long stall does not. Severe slowness still ejects at once.
Moderate slowness ejects only at the lowest weight. The rejected options were not built.

## Result

Nine nodes in the [emulated network](catch-up-pacing.md#method), 81,000 routed appends/s, with one node stopped for 11 ms of every 18.
Three alternating runs each, with thresholds of 1.6 and 1.3. They were lowered when a real machine with appends of 10-16 ms, against 6 ms
elsewhere, kept all its groups and set the p99.

| Version | Groups that the node kept of about 170 | Highest p99 of the first 6 s (ms) | Whole-run p99 (ms) |
|---|---|---|---|
| Ejection | 0, 0, 0 | 63, 115, 67 | 91, 100, 100 |
| Weights | 0 (ejected), 11, 14 | 122, 77, 116 | 103, 96, 98 |

**This fault shows no gain.** The node was slow even without load, so ejection did not flap, and shedding took 4-6 s where ejection
takes under 2. Slowness that only load causes is covered by a test of the controller: under 2% of ten minutes are slow.

## Packet loss

The guess was that 3% loss causes stalls of 200 ms, which a quantile of the acknowledgement delay would show. With BBR in the emulated
network, the lossy node's delay was 8-31 ms beside 7-31 ms for the others, and the p99 did not rise. On 12 machines, 15 s of it gave a p99 of
33-81 ms for each second, against 39-53 ms just before. An earlier run had 76-655 ms. Unrouted clients later showed that the conclusion, to build no detector, [was wrong](health.md#unrouted-clients-on-12-machines).

## Flaws of ejection

| Found by | Flaw | Fix |
|---|---|---|
| The `slow-nodes` scenario | A node with a CPU quota returned while still slow, because only confirmed slowness restarted its probation | Slow time cancels eight times as much fast time |
| The same | A node with a lower ID displaced an equally slow one at each of its own ejections | IDs break ties only among ejected nodes |
| The same | When a node returned, all waiting nodes left, and most of them returned 0.2-0.5 s later | Waiting nodes announce themselves, and leave in the order of their IDs |

## Rules in detail

The [manual](../docs/operations.md#readiness) leaves out these details.

A node leads only `tailwater_leader_weight` of every 32 groups, if faster replicas can take the others. With three or
more busy peers, its weight falls while its commits take 1.4 times as long as theirs, and over 8 ms. It rises in small
steps below 1.2 times. A node starts with its full weight, so [a restart](leadership-moves.md#a-zones-stop) returns its leaderships 2 s after it is ready. After slowness, that takes up to 5 minutes, or 30 s while a third of its peers have a reduced weight too or are out of service.
While a third of its peers are out of service, it [compares only its lack of CPU time](bugs/weights-invert-without-a-zone.md), and [sheds more slowly](bugs/weights-oscillate-without-a-zone.md).
A node of a triple [compares itself with its slower peer and the cluster](triples.md#leader-weights-and-ejection). Slowness in the first 20 s after a start lowers no ceiling, and ejects the node only if it is severe.
