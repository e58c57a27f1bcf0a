# The tail of the peak on small machines

## Problem

With [long cycles](small-machines.md), 96 machines of one core store all 400,000 appends/s, but their p99 is 2.2 s. The whole peak on 48 machines of two cores, with
ordinary names, TLS, tokens, idle tails and cold reads, had never been run. The goals are a p99 of 150 ms and of 50 ms.

## Questions for several machines

One machine has neither the cost of the packets nor hosts that take CPU time from single nodes. The slowest of many machines sets the p99, so one cell cannot stand for them.

1. On 48 machines of two cores, which nodes, seconds and stages do the deliveries over 50 ms belong to?
2. What does each change gain there, and on 96 machines of one core?
3. What are the figures of five minutes, beside those of `fe32525d` on the same machines?

## Method

`scripts/benchmark/peak.sh` runs the roles, and `peak_report.py` attributes the slow deliveries. All machines are virtual, on shared hosts. Their network is user-space
tunnels, with an idle round trip of 2 ms and 6-16 ms under load. The builds have no profile guidance. The runs on 96 machines have only the chat traffic, without TLS.

The hosts' load changes within seconds, and by more than most options do. Options without a lasting state therefore took turns of 2-3 s within one run, on all machines at once, and each turn's
first second was discarded. That build read its constants from a file, and was never committed. Its p50 repeats, and its p99 does not.

**The generators lose CPU time too.** One or two of twelve machines with two threads each lost 40-70% of it, and alone had a p90 of 110-660 ms. That set the p99 of every node. The final runs therefore
have 24 machines with one thread each. Beside the 48 nodes, they were those of 30 that lost the least in a trial of 20 s. No node was ever left out or replaced.

## The main cause: failover

The generator had four appends in flight for each producer, and did not merge a backlog as the Python and TypeScript clients do. With the Rust client's 64, the 96 machines collapsed, and never recovered:

| Second | 0 | 2 | 4 | 6 | 10-83 |
|---|---|---|---|---|---|
| Acknowledged appends/s | 352,000 | 262,000 | 49,000 | 1,700 | 1,400 |
| Failed attempts/s | 17,000 | 283,000 | 2.2 million | 2.7 million | About 2 million |

A client left a node after 200 ms of silence, and sent its appends through another one. That node forwarded them to the same leader, over a connection that had carried no packets before. Each node then wrote
to 95 peers instead of six, which made more of them silent. In this run and the next, the generator chose that other node at random. It used to prefer the first endpoints, like the Rust client, which overloaded those instead.

`0ecd76b2` changes two rules:

- **A client waits 650 ms for a silent leader.** Nobody else can complete its appends before an election, which begins after 700 ms, so the earlier failover gained nothing. It still costs 450 ms more where only the
  path between client and node has failed. The Python and TypeScript clients never had the short timeout.
- **The route map lists each node's peers, and all three clients fall back on those.** A peer already exchanges a packet with that leader in every cycle, and with the client too. So a failover adds no packets.

| 96 machines, single runs of 73-76 s | In flight | Appends/s | p50 | p99 | Failovers | Segments/s to nodes without a shared group |
|---|---|---|---|---|---|---|
| Before | 64 | 1,400 | 64 s | 102 s | 192 million | Nearly all |
| Before | 4 | All | 50 ms | 2.3 s | 610,000 | 350 |
| After | 64 | All | 44 ms | 193 ms | 27,000 | 6 |

The longer wait took the write pause after a `SIGSTOP` from 815-845 ms to 1,376-1,378 ms, in three runs each. A peer's router measured the leader's silence only from its own first request, and so waited 700 ms
again. Since `8727155d`, which no large run had, it also follows the failure detector of its worker's shard, and the pause is 763-796 ms.

All three runs of the table had the pause of compression, and the slower weights described below. The two rules were not measured apart, and the last run had two other generator machines.

## Compression

Compressing the links took 28% of a worker's samples, most of them in zstd's search for matches. It paused only for a worker that is busy for 92% of the time, which one that sleeps between long cycles never is. Since `3fb5ccd7` it also
pauses while 80% of the time belongs to long cycles, until that is 20%.

| Machines | Compression | Worker's CPU (cores) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 48 of two cores, in turns | On | 0.65 | 47 | |
| | Paused | 0.48 | 37 | |
| 96 of one core, 50 s each, the median generator | On | 0.30 | 52 | 433 |
| | Paused | 0.18 | 40 | 209 |

**The cost is the traffic between zones,** which more than triples on a cluster that is this short of CPU time. `peer.compression=true` keeps it compressed.

## Weights that only fall

The first five minutes on 48 machines showed what no short run had. Every machine is slow now and then, each episode lowered its [ceiling](leader-weights.md) by a quarter, and the ceiling rose by one in 10 s.
The mean weight fell from 23 to 13 of 32, and the last nodes with a high weight led 150 of their 192 groups. Two of them then refused appends for 25 s, with idle time left: their credit had fallen, because input that waits
for the next cycle counted as a queue.

Since `6ab48fcd`, the ceiling does not apply while a third of a node's peers have shed too. Since `a9a6b413`, the credit's target delay includes the cycle. They were measured only together:

| Five minutes, one run each | Stolen (of 200%) | Mean weight | Refused appends | p50 | p99 | p99.9 (ms) |
|---|---|---|---|---|---|---|
| `b857c2cf` | 24 | 23, falling to 13 | 126,112 | 34 | 177 | 4,260 |
| `a9a6b413` | 29 | 19-22 | 0 | 38 | 167 | 877 |

The cost is 48 leadership moves a second instead of 29. A threshold of 1.8 also stopped the decline, with 19 moves a second. In runs of 100 s, its median generator had a p99 of 131 ms, against 127 ms for a faster recovery.

## What did not help

Rows in one group are from one run of the 48 machines, in turns, with compression paused unless stated.

| Option | Idle (of 200%) | p50 (ms) | p90 (ms) |
|---|---|---|---|
| Two workers, as they are | 54 | 37 | 81 |
| Not bound to cores | 64 | 41 | 94 |
| Short cycles | 18 | 48 | 100 |
| Cycles of 3 ms; of 7 ms | 40; 66 | 35; 41 | 71; 74 |
| 3 ms, and clients wait 12 ms instead of 20 | 39 | 36 | 77 |
| | | | |
| Two workers, as they are | 57 | 39 | 74 |
| The cycle follows the square of the pressure | 46 | 37 | 71 |
| And no wait for the WAL sync | 48 | 36 | 71 |
| And no barrier between the workers | 43 | 39 | 75 |
| | | | |
| Two workers, as they are | 50 | 39 | 72 |
| Clients wait 10 ms | 50 | 38 | 69 |
| Checkpoints and uploads run under `SCHED_IDLE` | 49 | 38 | 72 |
| Workers have a time slice of 0.3 ms | 49 | 40 | 75 |
| | | | |
| One worker, with compression, overloaded | 48 | 44 | |
| A thread of the lowest priority keeps each core from halting | 0 | 61 | |
| The worker has niceness -15 | 42 | 43 | |

On one core, the square of the pressure was worse (p90 133 ms against 110), so the rule stays linear.

**One worker on two cores is saturated:** it runs for 55% of the time, waits for 25%, and loses the rest to the host. It has no hop between workers, and the same median, but falls behind on every slower machine.

**The thresholds of the leader weights were suspected, and are unchanged.** Single runs of 50 s on the 96 machines, with the median generator's p99:

| The weight falls above a ratio of | Time constant | Moves/s | Stolen | p99 (ms) |
|---|---|---|---|---|
| **1.4** | 1.6 s | 38 | 10% | 152 |
| 1.6 | 1.6 s | 38 | 12% | 177 |
| 1.8 | 3 s | 19 | 13% | 209 |

Without weights and ejection, the 48 machines collapsed within a minute (p99 29 s), because a machine that loses half of its time cannot lead its share.

## Five minutes

| Machines | Version | Appends/s | p50 | p99 | p99.9 | The median generator's p99 |
|---|---|---|---|---|---|---|
| 48 of two cores, the whole peak | `b857c2cf` | All | 34 ms | 177 ms | 4.3 s | 138 ms |
| The same ones | `a9a6b413` | All | 38 ms | 167 ms | 877 ms | 148 ms |
| The same ones | `fe32525d` | **None** | | | | |
| 96 of one core, chat only | `a9a6b413` | All | 37 ms | 194 ms | 416 ms | 132 ms |
| The same ones | `fe32525d`, with its own generator | 12,000 | 242 s | 308 s | | |

No run of the new versions had a violation or a failed write. The store answered 2,170 GETs/s for the 2,500 history reads, whose p99 was 1.7-2.3 s. The best shorter run of the whole peak had a p99 of 95 ms over 45 s, and the first one, before these changes, 130 ms over 60 s.

On the 48 machines, `fe32525d` had the new generator. It never finished opening the 2 million tails with their tokens, and at least 28 nodes [crashed](small-machines.md#a-crash). It was not tried with one token for all readers.
On the 96, it stored 220,000/s at first and 500/s after a minute. 27 nodes crashed, 118 million writes failed, and 112 streams were not delivered in time.

**The goal of 50 ms is missed, and these machines cannot reach it with this design.** In the best run, 7% of the deliveries took over 50 ms even on nodes and in seconds without stolen time, moves or a checkpoint. Of the median of 34 ms, 18 are
on the leader, about 10 in the client's batch (estimate), and the rest in the network. In the last run, nodes that lost over a fifth of their time made 8% of the deliveries, and 38% of those over 100 ms.

**The goal of 150 ms on 96 machines is missed too.** Sixteen of the 24 generators were within it. The six with a p99 over 200 ms lost 20-40% of their own time.

## Next

[Peers take turns](peer-turns.md) and [the peak of release 0.4](peak-of-release-0.4.md) continue this. Items 2 and 3 are done.

1. Run the same on dedicated cores, to separate the design's tail from the hosts'. Try a profile-guided build.
2. History reads wait for seconds, and about 1% get a 503. The guess is the queue of new tokens, while an ejected node's 42,000 tails reconnect. An ejection could leave idle tails where they are.
3. A moved group's appends pass through its former leader, which is slow, until the client polls the route map. A batch's result [now names the new leader](leadership-moves.md).
4. Count stolen time in the weight. The commit delay needs a second or two to show it, and also rises when both followers are slow.
5. Compress an entry once for both followers, or keep only the templates under pressure.
6. Not run: 1 million appends/s on 120 machines. [The peak with faults](peak-with-faults.md) ran later.
