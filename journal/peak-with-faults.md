# The peak with faults on small machines

## Problem

The peak had run for [five minutes without faults](tail-on-small-machines.md) on 48 machines of two cores. The 30 minutes with faults had only run on twelve larger machines with
earlier releases, and [failed](peak-with-routing.md#thirty-minutes-with-faults). The goal is a p99 of 100 ms over the whole run, without a failed write.

## Questions for several machines

One machine carries a sixteenth of the load, and has neither the cost of packets nor separate disks and links.

1. Do 48 machines of two cores, which have a quarter of their CPU time left, carry the peak through each fault, and how long does each recovery take?
2. Is every acknowledged byte still there afterwards?
3. What do 400,000 appends/s cost when they are spread evenly over 20 million streams?

## Method

| Part | Value |
|---|---|
| Nodes | 48 virtual machines of two cores in three zones, with `node.memory_budget=4GiB` and otherwise default settings. Release builds without profile guidance. Their network is user-space tunnels, with an idle round trip of 2 ms |
| Generators | 24 machines of two cores with one thread each, and one of six for the viral stream. No machine was left out or replaced. In run 2 the generators lost 17-111% of their 200% to their hosts, with a median of 28% |
| Store | Eight machines of three cores, behind [routers](../scripts/benchmark/peak-store.cfg). One machine cannot hold a run's 80-90 GB |
| Schedule | [`peak-faults.sh`](../scripts/benchmark/peak-faults.sh) and [`peak-phases.txt`](../scripts/benchmark/peak-phases.txt). The zone that loses power is cut off first, so it is silent |
| Upgrade | One zone rolls back to `b857c2cf`, and then all nodes restart with the tested build, four every 15 s. The cluster therefore has version 3 until it is finalized at second 880 |

Latency is that of delivery, by the second of its completion. Stolen time is the mean node's, in percent of one core. A phase has recovered after its last second with
a p99 above three times that of the median fault-free second. The hosts alone cause such seconds, 26 of the first 300 in run 2, so short recoveries are uncertain.

## Run 1: a collapse

`c6ba2d10` **failed.**

| Phase | Seconds | Acknowledged/s | p50 | p99 | Recovered after | Stolen |
|---|---|---|---|---|---|---|
| No fault | 300 | All | 36 ms | 139 ms | | 23 |
| 50,000 readers of one stream, whose own p99 is 179 ms | 70 | All | 39 ms | 152 ms | 0 s | 25 |
| A tenth of all readers resume | 30 | All | 41 ms | 367 ms | 7 s | 30 |
| Three slow nodes for 45 s | 70 | All | 39 ms | 142 ms | 14 s | 27 |
| Four nodes cut off for 30 s | 60 | All | 38 ms | 313 ms | 28 s | 24 |
| Upgrade | 250 | 372,000 | 50 ms | 15 s | Never | 29 |
| A zone's power loss | 110 | 93,000 | 43 s | 126 s | Never | 27 |
| Slow store, stall and drain | 910 | 117,000-291,000 | 54-87 s | 181-931 s | Never | 24-32 |

185 million writes failed, after 1.3 billion failovers. All 765,515 violations were `late_delivery`. The 2.87 million streams of three generators were then read back without a violation.

**The trigger was harsher than planned.** The script waited for `/readyz` of a node that was ejected as slow, and then caught up with its schedule: one whole zone restarted at second 746, and the next from 758. The manual
allows a zone at a time, and a power loss takes one too. The script now accepts a slow node, and keeps its intervals.

A node then got 15,000 requests a second instead of 1,300, acknowledged more duplicates than new appends, and held a tenth of its tails. There were three causes:

| Cause | Fix |
|---|---|
| [New tokens starved, and their refusals returned at once](bugs/reconnecting-readers-starve-in-long-cycles.md) | `2cbd8c84` |
| [Clients left leaders that were only busy](bugs/failover-from-a-busy-leader.md) | `ea38c21c` |
| [Fast nodes gave their groups to slow ones](bugs/weights-invert-without-a-zone.md), which the first trial showed | `4d593957` |

Each trial below is one run of the whole peak, in which a zone has no power for 45 s. Neither had a violation or a failed write.

| Fixes | Seconds | Stolen while down | Acknowledgement p99 | Delivery p99 | Refused appends | Longest write pause |
|---|---|---|---|---|---|---|
| The first two | 150 | 22 | 9.3 s | 13.6 s | 677,000 | 13 s |
| All three | 120 | 29 | 0.97 s | 4.7 s | 89,000 | 5 s |

The first two were not measured apart, and the second changes the generator too. It is therefore unknown whether the server's fix alone prevents the collapse.

## Run 2

`c725c51f` with the three fixes, on the same machines. **Every append was acknowledged and delivered, and the latency is missed:** p50 45 ms, p99 590 ms and p99.9 11.6 s. The acknowledgements had a p99 of 260 ms.

| Phase | Seconds | p50 | p99 | Worst second's p99 | Recovered after | Stolen |
|---|---|---|---|---|---|---|
| No fault | 300 | 40 ms | 180 ms | 9.6 s | | 32 |
| 50,000 readers of one stream, whose own p99 is 2.0 s | 70 | 44 ms | 151 ms | 410 ms | 0 s | 35 |
| A tenth of all readers resume | 30 | 39 ms | 198 ms | 754 ms | 6 s | 32 |
| Three slow nodes for 45 s | 70 | 43 ms | 216 ms | 664 ms | 44 s | 36 |
| Four nodes cut off for 30 s | 60 | 45 ms | 643 ms | 3.7 s | 36 s | 35 |
| Upgrade | 250 | 53 ms | 8.0 s | 26 s | About 245 s | 35 |
| A zone's power loss for 45 s | 110 | 53 ms | 4.8 s | 14 s | 75 s | 29 |
| The store has a p99 of 2 s | 60 | 43 ms | 177 ms | 1.3 s | 4 seconds were slow | 33 |
| Stall | 600 | 43 ms | 216 ms | 12 s | 76 were | 36 |
| Drain | 250 | 54 ms | 229 ms | 946 ms | 14 were | 31 |

The longest write pause was 6.4 s. The stall left 1.6 GB on each node, which drained in 90 s. A node had about 1.2 GB resident in the first phase, and 2.7 GB on its disk at the end. The 5.7 million streams of six generators were read back without a violation.

**`tailwater bench` still reports a failure:** 12,404 of 4.5 million history reads were `late_delivery`, and there was no other violation. A reader that the stall has refused
[returns within 300 s](bugs/readers-return-late-after-stall.md), and this schedule ends 280 s after the stall. The nodes had a fifth of their time idle by then.

## Every stream active

Five minutes of 400,000 appends/s spread evenly over the 20 million streams, without readers, with the three fixes. All were acknowledged, without a violation, at a p50 of 42 ms and a p99 of 181 ms. The goal is 50 ms.
A node lost 33% to its host. Its workers took 63 µs for each append, against 59 for chat, and checkpoints and background work took 28 µs against 9. There were 36,374 failovers, which were [probably ejections](leadership-moves.md#do-the-moves-help).

## The misses, and what to try next

| Miss | Cause | Next |
|---|---|---|
| A p99 of 139-180 ms without faults | In run 2, five machines lost about half of their time or more, and each node gave up a group every second. In the logs, an append that meets a move waits 150-300 ms | Dedicated cores. Measure the steps of a move. Count stolen time in the weight |
| Seconds during the upgrade, while acknowledgements take about 250 ms | The reader of an active stream gets its retry slot behind thousands of idle tails whose nodes have stopped, and waits for up to 30 s. This follows from the refusals' counts and times, and no reader was traced | Verify first the tokens for streams with a recent append. Let a client keep its old tail until the new one is open. Let an ejected node keep its idle tails |
| Up to 14 s after the zone's return | Leaders that are short of CPU time also send the catch-up (a guess from its timing) | Pace catch-up by the cycle's length too |
| The viral stream's 2 s in run 2 | Its readers use all nodes, also those that lose half of their time (a guess). Deliveries to large audiences still get only 1 ms of a long cycle | Give that class a share of the cycle too |
| Late history reads | The retry slots of an outage stay at 100 a second for each worker, and nothing recalls a reader when it ends | Shorten the longest delay while the worker has idle time |
| Tails stay where they have reconnected | One node had 114,000 instead of 42,000 after the upgrade | Only the rotation after 15 minutes spreads them |
