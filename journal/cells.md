# Cells

## Problem

On the [ring](placement.md), all groups of a leader had the same two followers, so its failure gave each of them 50% more
leaderships. The planner preferred existing peers: growth by one node in each zone formed disjoint triples, and a single new
node got peers from its whole zone.

## Design

A group's replicas are within one cell of 9 to 17 nodes (15 to 29 with five replicas), and mixed evenly there. Cells are the
connected components of the map, so the map's format is unchanged. Groups move between cells in proportion to capacity. A cell
splits at 18 nodes, and is dissolved below 7.

Version 1 of the map is computed from the descriptor, which therefore names the layout (identity format 2). Letting the planner
reshape a ring instead would copy most replicas of each new cluster, and of each upgraded one. So a ring of release 0.1 stays
as it is, apart from being cut into cells at 18 nodes or more, and mixes only as nodes join or leave.

## Results

`cargo run -p tailwater-placement --example compare_placements`: 3,072 groups, three zones. "Moved" is the copied replicas
over the fewest that balance each zone. The earlier planner is in `f4a54b4`.

| Nodes | Moved, before | Moved | Peers (mean / most), before | Peers | Copysets, before | Copysets |
|---|---|---|---|---|---|---|
| 3 to 12 | 1.00 | 1.00 | 5.0 / 6 | 8.0 / 8 | 28 | 64 |
| 24 to 25 | 1.00 | 0.90 | 5.0 / 14 | 8.3 / 9 | 31 | 144 |
| 24 to 23 | 1.00 | 2.14 | 5.7 / 9 | 7.7 / 8 | 37 | 112 |
| 99 to 102 | 1.00 | 1.69 | 4.3 / 8 | 6.2 / 8 | 109 | 334 |
| 3 to 48, three at a time | 1.00 | 1.30 | 2.0 / 2 | 8.5 / 10 | 16 | 304 |
| 3 to 999 | 1.03 | 1.03 | 7.6 / 14 | 6.0 / 6 | 1,461 | 2,247 |

The costs: a group that changes cells moves all its replicas. Replication batches go to more peers, and are smaller. And any
two failures in different zones of one cell stop some groups (a ninth of the cell's), where on the ring only neighbours did.

## Cells against the ring on 12 machines

Twelve nodes are one cell, with 8 peers for each node instead of 4. Routed batches, 6 cores and 3 threads for each node, single runs:

| Load | Layout | Packets/s from a node | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 400,000/s with 2 million idle tails, 30 s | Cell | 19,500; 19,700 | 19.7; 20.4 | 60; 195 |
| | Ring | 12,600 | 14.7 | 36 |
| 300,000/s for 65 s, with one node killed for 25 s | Cell | 17,100 | 22.0 | 856 |
| | Ring | 10,700 | 15.6 | 1,958 |

A second run of the ring failed in the generator's setup, with 503s just after the cluster's creation. The ring was worse through the kill,
where a neighbor of the dead node was also [ejected](health.md#neighbors). It is much better at all other times, so
`533cea0` makes it the default for 9, 12 and 15 nodes; only 12 was measured. With other counts from 7 to 17 over three zones, the planner would move
589-1,022 replicas of a new ring. A cluster that grows to 12 nodes still becomes a cell.

## Up to 1,000 nodes in the simulator

`tailwater-sim 0 --scenario 1000-node-traffic --log tailwater_sim::scenarios=info`, shortly before `8410e6a`; that size takes 14 minutes
and 18 GB. Each cluster has 3,072 groups and one worker for each node. It runs for 5 s each without load, with 100 routed appends/s for each node, and
with as many unrouted ones. A node's peers are the nodes that it sent to. Messages and frames are what an append adds to the idle traffic.

| Nodes | Idle messages/s from a node | Routed: peers (median / most) | Messages | Frames | Unrouted: peers (median / most) | Messages | Frames |
|---|---|---|---|---|---|---|---|
| 12 | 2,246 | 8 / 9 | 4.0 | 3.8 | 11 / 11 | 8.4 | 7.8 |
| 48 | 658 | 7 / 9 | 4.0 | 3.8 | 47 / 47 | 8.8 | 7.6 |
| 192 | 229 | 7 / 9 | 4.0 | 3.8 | 190 / 191 | 9.0 | 7.5 |
| 1,000 | 91 | 7 / 8 | 4.0 | 3.8 | 663 / 853 | 9.3 | 7.6 |

**With routed clients, peers and messages are bounded,** and CI checks that at 48 nodes. The exception is the coordinator, which "most"
omits: it answers every node's reports, so it has 999 peers even when idle.

**With unrouted clients, peers are not bounded.** A node forwards directly to every leader, and had not reached all 999 only because
it forwarded about 500 appends. Forwarding over two levels is not built. The request and its reply add two messages. At 12 nodes, most of
the rest was leader searches, because the routers had not used most groups before; warm routers were not measured.

The simulator cannot show packets at the peak. A frame is one turn's messages to one peer, without the server's worker cycle and
[write delay](write-delay.md), and this rate leaves little to merge. By calculation, routed batches stay as large as at 12 nodes, because
the peers are as few. At the peak's 33,000 unrouted appends/s for each node, one of 999 links would carry 66 requests and replies a second,
so nearly each would be a packet. Connections from clients are not simulated.

## Details that matter

- Nodes that give replicas away in the same order of groups move whole groups, and the old nodes stay a closed set. Each node
  uses its own pseudo-random order.
- New nodes take their share of the cell's groups before other cells' groups arrive, for the same reason.
- The bootstrap placement is greedy. The planner then moved up to 9 replicas below 41 nodes, and 94 with 1,000 nodes in four zones,
  where 10 nodes also had only five peers. `copysets.rs` now corrects the last choices, and the planner moves none. Single moves left 8
  at 1,000 nodes; it takes pairs of moves through a third node. Calling the planner instead would make it part of the disk format.

## Changed tests

| Test | Change |
|---|---|
| `delay_repair_in_mass_outage` | Its three of twelve failed nodes shared no group only on the ring. They are now three of one zone's four |
| `distinguish_unavailable_groups_from_unknown_ones` | It computes the killed nodes and the exact counts from the placement |
| `bound_replication_peers_in_large_cluster` | Replaced by `crates/placement/tests/cells.rs` |

## Rules in detail

The [manual](../docs/architecture.md#placement-and-failure-detection) leaves out these details.

An extra Raft group, the *metadata group*, stores the *cluster map* of nodes, zones and desired voters. Its leader, the
*coordinator*, plans each new map from the nodes' reports. A group's leader carries out a move by joint consensus.
Requests and failover use only each node's cached map. Where a group's Raft configuration differs from the map, the map
follows. No periodic traffic involves all pairs of nodes.

A group's replicas lie within one *cell* of 9 to 17 nodes (15 to 29 with five replicas). That bounds each node's peers,
and spreads a failed node's leaderships over at least six. A cluster that release 0.1 created starts as a *ring*, in which
only two peers inherit them.
