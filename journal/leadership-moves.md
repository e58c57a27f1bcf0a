# The cost of moving a leadership

## Problem

At the peak on 48 machines, [leader weights](leader-weights.md) moved 29 leaderships a second without a fault, and an append that met a move waited 150-300 ms. In a rolling restart
by zones, the worst second of the acknowledgements had a p99 of 3.1 s. After a zone's power loss, writes paused for 2.3-5 s, although the failure detector takes 0.7 s.

## Method

Each node has one worker, a network namespace and its data in memory. A user-space switch delays every packet. All run on six cores of a 32-core virtual machine whose load average was 20-140
from other work, so the medians vary by a fifth. The builds have no link-time optimization. The harness was not committed.

## One move

A *hop* is one message between nodes, with the receiver's cycle: about 5 ms at the peak. An append normally commits in two. The steps below were counted from the code, and only their sum was measured.

| Step | Before | Now |
|---|---|---|
| The leader commits its last entries, the successor campaigns, and the leader votes | 4 hops | The same. The leader holds the writes that arrive meanwhile |
| The router learns the successor | A hint of the old term does not count, so it searched: a tick of 20 ms for each round, and 4 hops for a probe, which is a linearizable read | The vote releases the held writes with a hint of the new term |
| The write reaches the successor | 1 hop | 1 hop, beside the vote. A candidate holds requests until it has won |
| A tail subscribes again | 4 hops for each four of a router's tails in the group: 3 s for 650 on one router. Those with recent appends went first | 4 hops for each 64, beside the writes. A `LeaderHint` tells the routers where |
| It gets the bytes that it has missed | 4 more hops for a fetch | The leader pushes up to 8 KiB before its reply |
| The client's route | Through the former leader until the map was polled, for about a second | Until the first result, which names the leader |

So a write that arrives during a transfer waits for 2 hops on average and 4 at most, and takes 2 more to be forwarded.

Six nodes, 5 ms for each hop, 130 routed appends/s and 650 tails in each of 96 groups, and the refresh concurrency of a cluster with 3,072 groups. A patch moved each group once in 10 s, ten
times as often as at the peak. Three alternating runs of 20 s, with a median of 24-27 ms:

| Version | Acknowledgements over 70 ms, for each move | Deliveries over 70 ms | Over 100 ms | Over 38 ms | Slowest delivery (ms) |
|---|---|---|---|---|---|
| `d1f6065f` | 6.6, 7.2, 5.2 | 14.3, 16.8, 13.0 | 10.0, 12.3, 9.0 | 94, 100, 59 | 578, 1,606, 934 |
| The nodes' part (`77b1b637`) | 0.7, 0.1, 0.1 | 0.9, 0.1, 0.1 | 0, 0, 0 | 91, 35, 39 | 116, 78, 100 |
| And the clients' part (`fe7e3d23`) | 0.7, 0.2, 0.6 | 0.9, 0.2, 0.7 | 0, 0, 0 | 33, 10, 23 | 94, 96, 117 |
| The same, with every second node at `d1f6065f`; one run | 2.9 | 7.5 | 4.5 | 38 | 999 |

The changes within the nodes were not measured apart. An older node ignores a `LeaderHint`, and the Raft messages are unchanged.

| Not built | Would save | Why not |
|---|---|---|
| Tell the successor to campaign before the last commit | 2 hops | A successor that lacks an entry loses, which stops the group for 500 ms |
| Send the leader's vote with that message | 2 hops | It changes the election, for the one append in 10,000 that meets a move at the peak |
| Hand the subscriptions to the successor | The refreshes of idle tails | Unsubscriptions and link resets race with the list |

**`tailwater bench` also moves a tail to the new leader, which the client libraries do not,** because a reader does not know when its stream is written. Their tails stay on the former leader, one hop away, until the response ends.

## A zone's stop

All three faults were in the weights, and none in the handover.

| Fault | Effect | Fix |
|---|---|---|
| A restarted node began with the lowest weight, and a stopping one gave each group to the highest | The next zone's stop left the third zone with 185 of each 192 groups, and with 128 until that stop had ended | A node starts with its full weight, and successors are drawn in proportion to their weights (`786c7420`) |
| [With a zone out, the weights oscillated](bugs/weights-oscillate-without-a-zone.md) | The two other zones led about 180 of 192 groups in turns | Only long cycles above 10 ms count (`b2d51328`), and a step settles for 2 s (`60f5ab20`) |
| The long cycle does not show stolen time | On one real cell, a node that lost 0.6-1.0 of its two cores kept 94 groups for 12 s. It then stalled, and their writes paused for 3.0 s | The shards' queue delay replaces the cycle, above 4 ms (`9e63a60c`). That node's was 6-15 ms, and its peers' 1-5 ms |

Each zone shares one core, with 1.5 ms for each hop, TLS, a token for each reader and 60,000 idle tails. A zone stops once the previous one is ready.

| Nodes and appends/s | Version | Delivery p99 (ms) | The worst second's acknowledgement p99 | Longest write pause | Moves |
|---|---|---|---|---|---|
| 6 and 45,000; one run | Before the first fix | 729 | 709 | 423 | |
| | After it | 101 | 151 | 223 | |
| 9 and 40,000; three alternating runs of `4f1a1e0f` | With the earlier weights and successors | 2,458, 2,753, 3,998 | 4,047, 4,227, 6,619 | 4,270, 4,649, 5,072 | 2,176, 2,003, 1,710 |
| | With the first two fixes | 170, 643, 967 | 369, 1,360, 1,835 | 635, 1,565, 2,236 | 255, 398, 385 |

The last two runs still refused 8,000 and 13,000 appends, against 62,000-107,000 before. The machine's load average was above 110 during all six.

The third fix was chosen from that real run's metrics, and its gain is not measured. Two emulated runs of a debug build at 22,000 and 28,000 appends/s only show that it does not oscillate: a delivery p99 of 91 and 92 ms, and pauses of 0.5 and 0.3 s.

**What failed.** With six nodes and a zone down, a node has two busy peers, and needs three to change its weight. Lowering that limit made all weights collapse, which is how the second fault was found.

**On 48 real machines the restart still failed,** with the first fix. The hosts took 0.35-0.5 of each node's two cores, and the remaining zones had 0.1 cores idle from the first stop on. The leaderships followed the machines' speed, and
writes waited 100-350 ms for credit. The requests of readers that could not reconnect then kept the cluster saturated.
One real cell later passed at `7d0eb3b2`, with a delivery p99 of 317 ms and a slowest one of 4.0 s, which showed the third fault.

## A zone's power loss

**No timer explains the pauses of 2.3-5 s.** The zone is silent for 12-30 s, and its nodes then start with new network stacks. These are single runs, with the cheaper moves:

| Nodes | Appends/s | CPU time of the remaining zones | Longest write pause | At the zone's return |
|---|---|---|---|---|
| 48 | 6,000 | Ample | 0.93 s | A p99 of 0.18 s |
| 9 | 40,000 | Ample | 0.96 s | 0.07 s |
| 6 | 55,000 | A quarter idle | 1.3 s | 0.08 s |
| 6 | 66,000; 80,000 | Too little | 6.9 s; 7.6 s | The backlog grew until the load ended, or the zone led again |
| 9 | 44,000 | Barely enough, without and with the settling time | 1.2 s; 1.2 s | 0.3 s; 0.17 s |

Long pauses appeared only with refusals, when two zones could not carry the load. A refused producer waits for its stream's turn, which takes up to 8 s. Oscillating weights cause such an overload by themselves. A return makes it worse at first,
because the leaders replicate to two followers again and the returning nodes lead nothing until they have caught up. Neither was confirmed on real machines.

## Do the moves help?

**A little.** The weights mainly keep a very slow machine from [collapsing the cluster](tail-on-small-machines.md#what-did-not-help). Their thresholds are unchanged.

| Evidence | Result |
|---|---|
| Nine real runs of one cell: a node has lost over 0.3 cores in this second. How likely is that 1, 8 and 32 s later? The medians of the runs | 66%, 41% and 21%, against 12% for any second. So slowness lasts long enough for a move |
| Nine such runs, mostly without weights, with each node's deliveries weighted afterwards by its stolen time in the previous seconds | 3-45% fewer deliveries over 50 ms, with a median of 14%. It ignores the load on the other nodes. Knowing each second in advance would remove 13-81% |
| Nine emulated nodes, each stopped for 15-35% of the time in episodes of about 10 s. Deliveries over 50 ms in three alternating runs | No shedding: 1.17, 1.02, 0.90%. The default: 0.89, 1.19, 0.87%. Twice as fast, with steps of a half: 0.85, 0.68, 1.07%. That is noise |

The emulated nodes hardly shed. The commit delay sees only the entries in flight during a stall, and not the requests that wait unread. Stolen time as a second signal was not built, for a gain of a seventh of the slow deliveries.

**Ejections lasted too long.** Each repetition within 300 s quadrupled the probation, so one machine stayed out for minutes while it was the idlest of its cell. Since `94f2a7e3`, 30 s of normal service undo one step. This was not measured.

**Failovers without a fault are ejections.** A routed client sends its writes in flight again when the route map lists their node as unready. In one real run of 14,043 failovers, each of its six ejections began a burst of 70 to 9,900 errors,
and only 40 errors fell outside of those. Runs without an ejection had none. The logs of the [run with 36,374](peak-with-faults.md#every-stream-active) were not examined.

## Next

1. A stopping node stays for up to 14 s to move its tails, but gives up its leaderships at once. The other zones thus get half as many writes again while they verify the tails' tokens. It could lead until its tails are gone, but the route map
   and all clients would need a state for a node that takes writes and no tails. Without that state, a gradual handover [gained nothing measurable](bugs/resubscriptions-take-write-credit.md#what-failed).
2. A returning node could lead each group as soon as that one has caught up.
