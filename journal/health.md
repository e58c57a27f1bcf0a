# Node health and ejection

## Problem

In release 0.1, `/readyz` passed as soon as a node served, and leaders were balanced by request counts. A slow node
kept its twelfth of the leaders and clients, so it set the cluster's p99: 6.9 s with 100 ms of delay, and 8.1 s with a
quarter of its CPU ([the latency benchmark](latency-benchmark.md)).

## Design

| Question | Options | Choice |
|---|---|---|
| What is measured | The node's own fsync and queue times; probes; acknowledgements of entries | Acknowledgements. They cover network, CPU and disk at once, and cost no message. A node cannot measure its own network |
| Against what | A fixed limit; other nodes | Other nodes. With a fixed limit, a disk that was slow everywhere made every node of 0.1 decline to lead: p99 10.9 s |
| Who decides | The coordinator; the node | The node, from votes in its peers' heartbeats. It works without the metadata group, and one slow leader has one vote |

One assessment feeds `/readyz`, the route map, leader transfers and the end of SSE responses. Only the chosen options were built.

## Thresholds

The first version (`cb3910a`) ejected at 4 times the delay of comparable nodes. On 12 virtual machines at 400,000 appends/s,
a machine that lost 2.6 of 6 cores to its host was ejected, looked healthy without its clients, returned and was ejected again:
p50 27 ms, p99 1.5 s. The factor became 2 where a node has four peers or more, each repeat now quadruples the probation, and the
slowest node leaves first. The three changes were not measured separately.

## Result

12 machines of 6 cores, 260,000 routed appends/s, one run of 230 s with all faults in turn. Calm seconds had a p99 of 30-60 ms,
and the whole run a p50 of 19.8 ms, a p99 of 276 ms and a p99.9 of 1.6 s. Every byte was verified, and no write failed.

| Fault on one node | Ejected | Delivery p99 of each second |
|---|---|---|
| 100 ms of delay | After about 1 s | 1.3 s at worst; normal after 4 s |
| 3% packet loss | **No** | 76-655 ms |
| Disk capped at 12 IOPS | After about 1 s | 46-266 ms |
| A quarter of the CPU | Yes | 659 ms at worst; 52 ms after 4 s |
| `kill -9` and restart | Ready 10 s after the restart | 209-346 ms at first, then **0.4-1.9 s for 35 s** |

With unrouted clients at 200,000/s, 100 ms of delay raised the p50 from 34 to 180 ms, and it was 40 ms after 3 s. The p99 of that
run was 1.6-3.7 s with or without a fault.

## Neighbors

During the last fault in the table, other nodes were ejected too. When two replicas of a group are out of service, the third leads alone and
becomes slow itself. The lower threshold therefore needs healthy peers. These are single runs on a ring, and the hosts' load differed:

| Rule for the lower threshold | Run | Stolen cores | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| None | 300,000/s with a kill and a restart | 0.51 | 15.6 | 1,958 |
| All peers are reachable (`80225f9`) | The same | 0.20 | 13.1 | 58 |
| The same | The whole peak. Three adjacent nodes were ejected, so some groups had no ready replica | 0.27 | 20.1 | 1,704 |
| No peer is ejected either (`bd6e25e`) | The whole peak | 0.22 | 16.6 | 102 |

A moderately slow node now first gets [fewer leaderships](leader-weights.md).

## Unrouted clients on 12 machines

260,000 single appends/s to nodes that pass `/readyz`, at `19a923d`, one run of 550 s with each fault for 25 s. The median second had a p99 of 47 ms, and
the whole run one of 66 ms. Every byte was verified, and no write failed.

| Fault on one node | Worst second's p99 (ms) | From 10 s after the onset |
|---|---|---|
| 100 ms of delay | 1,303 | 60-154 for 7 s, then 45-87 |
| 3% packet loss | 264 | **150-200** |
| Disk capped at 12 IOPS | 1,057 | **45-1,057** |
| A quarter of the CPU | 918 | 41-62 |
| `kill -9`; restart after 30 s | 79; 103 | 46-152 |
| Wipe | 94 | 45-69 |
| Drain; return | 102; 136 | |

The delay ejects its node within a second, and clients leave within two. The rest is backlog: an append takes 22 ms, so a producer with an interval of 25 ms
gains only 3 ms on each. The two rows in bold were faults of the server.

**Loss.** The node's mean delays rose by a tenth, but a few packets a second waited for TCP's 200 ms timeout. It retransmitted 230-250 segments a
second, and the others under 10. Each peer connection now reads its retransmissions from `TCP_INFO`, heartbeats carry the rate, and `e752bbe` adds it to the acknowledgement delay, at
40 ms for each percent. The existing votes then decide, so a network that is lossy everywhere ejects nobody. The machine's own counters were rejected, because they include phones.

**The disk.** The node was ejected at once, and then exhausted its memory budget as a follower. A router learns of a new leader only from a reply, so for many seconds
a few writes still came to that node, where they waited 2 s for the budget before it redirected them. `a02cfe3` redirects them at the next tick.

A second run of 110 s at `9a8446c`, on other machines, had a p99 of 39 ms in the median second:

| Fault on one node, for 30 s | Ejected after | Worst second's p99 (ms) | From 10 s after the onset |
|---|---|---|---|
| 3% packet loss | Under 2 s | 213 | At most 60, except for one second with 86 |
| Disk capped at 12 IOPS | Under 2 s | 112 | At most 66 |

## Rules in detail

The [manual](../docs/operations.md#readiness) leaves out these details.

| Cause | Begins | Ends |
|---|---|---|
| Unverified | After a reboot, or with an old or empty disk | When all its replicas vote |
| Catching up | At startup, or when most replicas lag | When at most 2% do. After a start, each must also have caught up once |
| Cut off | It reaches under a third of its peers, and most groups have no quorum. Or it reaches under a third of the members and no coordinator, during seven of its reports | When it reaches them |
| Slow | It acknowledges entries 4 times later than comparable nodes, and after 16 ms; half that at the lowest [weight](leader-weights.md#rules-in-detail), with four or more peers, all healthy. Each 1% of packet loss counts as 40 ms, and the wait for a worker without groups is added | After 5 s at normal speed, or up to 320 s on repeats within 30 s of its return |

Stopping, drained, removed and [superseded](bucket-ownership.md#states-and-claims) nodes are unready too. A lagging, cut-off,
slow or stopping node hands over its leaderships, and the last three end their SSE responses so that readers reconnect
elsewhere.

A node is compared with its own zone, so neither a distant zone nor a uniformly slow cluster ejects one. Slow nodes stay
in service once a quarter of the nodes (one, below eight nodes) is unready.
