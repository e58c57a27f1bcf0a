# Triples

## Problem

Packets follow sockets, not appends. In [cells](cells.md) of nine to twelve nodes, a node replicates with six to eight peers. A one-line patch that
made cells of three took the peak on 48 machines from a p50 of 20.2 ms and a p99 of 80 ms to 15.7 and 50 ms, and 168 machines from a p50 of 41.5 to 27.8 ms (single runs).
That patch could not ship:

- The constant is part of the disk format. It changed the bootstrap voters of 2,766 of 3,072 groups, which each node computes by itself.
- Cells were the connected components of the placement. Two survivors are no cell, so a death moved intact replicas.
- A migration in the order of the groups overfilled disks.
- Two peers silently disabled leader weights and moderate slowness.

## Design

The code landed in cd103598 and 5c9b7397. Of the rejected options, only the way back was built.

| Question | Choice | Rejected |
|---|---|---|
| Where the layout is stored | A new `BootstrapLayout`, and one entry in the map's settings. Both exist only from cluster version 10, so release 0.4 reads every map until the finalization | A key of `cluster set`. Its values override a node's configuration, and a script that resets them all would have changed the layout |
| Which nodes form a cell | Those that share the most groups, taken greedily while the zones allow the largest number of cells. The rest are spares | Connected components, which one repair joins into one. The most frequent sets of voters, which mix up the survivors of two deaths. Stored cells, which need a new format of the map |
| Where a dead node's replicas go | To the least loaded nodes of the whole cluster. Its two peers then have 16 peers for a while | To one node, whose disk would have to hold twice its share |
| When cells are dissolved | 12 repair timeouts after the last departure, or on request. Until then only lost replicas move, unless the active nodes have the previous capacity. The map stores which departures are over | A timer in the planner alone. Each new coordinator would wait again for every node that was ever removed |
| Disks in a migration | A move starts only if its destinations stay within 1/32 above their final count, unfinished copies included. Repairs are exempt. If nothing else can move, the move that lacks the least starts | A fixed order, which a new coordinator or a failed move invalidates |
| The way back | None | Setting the layout to `cells` moved no replica, because whole triples are a balanced cell. It would need a planner that mixes groups |

## Result

Replicas copied by the planner, for 3,072 groups in three zones. The first two columns are from the design review, and the last is from
`cargo test -p tailwater-placement --test planner triples -- --nocapture`.

| Case | Cells | The one-line patch | Triples |
|---|---|---|---|
| One of 48 nodes dies (192 are lost) | 524 | 730 | **192** |
| It returns within the hour | | 685 | **192** |
| It does not: the regrouping, and its later return | | | 538, 729 |
| Three nodes of different triples die (576 are lost), and return | | | 576, 576 |
| One of 12 nodes dies (768 are lost) | 768 | 2,303 | **768** |
| An empty replacement with a new ID | 192 | 192 | 192 |
| Growth to 49, 50 and 51 nodes | 144, 144, 585 | 96, 96, 653 | 96, 96, 688 |
| Migration of 48 nodes, of 9,219 replicas | | 3,634 | **3,466** |
| Most replicas on a node meanwhile, with a final 192 or 193 | | 250 | **200** |
| Migration of 18 and of 168 nodes | | | 3,351, 3,346 |
| Most replicas above a node's final number then (512, 55) | | | 15, 2 |

A migration with a new coordinator every 7 s, four restarts and disks that were 94% full copied 3,467 replicas, and no node exceeded its disk.
1,500 seeds of random joins, deaths, drains and new coordinators, with three and five replicas, ended in a placement that a new coordinator leaves alone. The test keeps 40 of them.

## What failed

| Attempt | Result |
|---|---|
| Starting each cell from the pair that shares the most groups | Before the repair, two survivors tie with an intact triple, and took a node from one: 205 copies instead of 192. Complete cells now come first |
| Empty nodes before survivors | Three returning nodes formed a new triple: 935 copies instead of 576 |
| While waiting, allowing every move of a single replica toward the regrouped placement | Two replacements in turn cost 558 copies instead of 384, and each new coordinator found further moves. Now only repairs run |
| Keeping groups on full disks by the cell with most of their voters | That is no measure of a node's disk: one exceeded its count by 59. The limit is now each node's own count |
| Quotas that exceed the disks if no cell has space | A regrouping put 206 replicas on a disk for 200. The planner now only repairs then |
| Trusting the first goal | In 14 of 1,500 seeds, mostly with five replicas, other nodes counted as spares afterwards, and a better cell appeared. The planner now computes a reached goal again |

## Leader weights and ejection

A node's weight falls while its commit delay is 1.4 times that of a reference. With three or more busy peers, that is their median, as before.

| Reference with two peers | Flaw, by reasoning |
|---|---|
| The cluster's median alone | While one node is down, its two peers carry 50% more, look slow, and shed to each other. The median is also 1-2 s old, so a general rise of the load looks like slowness |
| The median of both peers and the cluster | Both survivors look slow beside a returning node that leads little, and push their groups onto its cold caches |
| The slower peer alone | A node of normal speed sheds to two lucky peers, and a cluster of three nodes would get weights |
| **The greater of the slower peer and the cluster's median** | Of two equally slow nodes in one triple, neither sheds. The third could not lead everything anyway |

The first version had no reference while a peer was down, so that no weight could fall. That was wrong: in a zone's power loss on 48 machines, a slow node's weight rose to the maximum,
it saturated, and the p99 was 4 s. Since f32d330b, the two survivors compare their lack of CPU time, as in cells.

Each busy node sends its queue delay with its report, and the coordinator answers with the median of at least four.
Without a coordinator, the median expires after ten report intervals, and the weights of triples rise again.

Moderate slowness counts with two followers if the cluster has at least five nodes. It ejects only at the lowest weight, which includes the comparison with the cluster.
No node is ejected while a peer in its triple is unready, and of two that eject themselves at once, the lower ID stays out.

In the controllers' test, a node that saturates at half of its share settles below that within 2.5 s, 2.3% of ten minutes are slow, and its peers keep their weights.

In the scenario `triples-weights`, no weight falls while a zone is down or returns, and a node whose links get 10 ms of delay sheds all but at most three of its eight groups.
Its first version demanded a weight that never rises, and then one that stays at most 8. Both were wrong: a node with fewer than two of these groups commits too little to measure its delay,
so it raises its weight until it has another group, as in cells. The scenario now counts groups, and [that limit is wrong for some seeds too](bugs/triples-weights-group-limit.md).

**No local run on real processes has lowered a weight.** Nine nodes at 1,500 appends/s kept all weights through a zone's crash and restart, but also while one was stopped for 70-87% of the time, in pauses of 8-16 ms.
Its commit delay was not recorded, so the cause is unknown: the commits may have been too few or too short to count.

## An upgrade on real processes

Nine nodes of release 0.4 under its own checked load upgraded a zone, rolled it back, upgraded all zones, were finalized and migrated, with one node killed during the migration.
`form-triples` was refused twice before the finalization. No byte was wrong, and release 0.4 then refused the data directory.

## Limits

- A repair is exempt from the limit on a destination's replicas. A spare that takes a dead node's seat can receive its new replicas sooner than it gives up its old ones.
- The wait for a departed node starts again with each further departure. A new coordinator [continues it](planner-timers.md).
- A node that returns while another is still awaited gets its groups only when the wait ends.
