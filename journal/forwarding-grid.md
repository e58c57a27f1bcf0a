# Forwarding through a grid

## Problem

A node forwarded a plain client's request straight to the leader. With 1,000 nodes, each had [about 1,900 peer sockets](cells.md#up-to-1000-nodes-in-the-simulator), the
coordinator had as many even when idle, and nearly every forwarded message was a packet. The goal is 100 sockets. `aed03a08` meets it.

## Options

| Scheme | Peers of 1,000 nodes | Verdict |
|---|---|---|
| [One connection for both directions](peer-connections.md#one-connection-for-both-directions) alone | 999 | Enough up to 100 nodes |
| Through one node of the leader's cell | About 118 (calculated), because there are 111 cells | Misses the goal. Cells also split and dissolve |
| **A grid of rows and columns** | 62, and up to 8 replication peers | Chosen |
| Three dimensions | About 27 | Two more hops, for sockets that nobody lacks |

A column lies in one zone, so no message crosses zones twice, and a pair's two forwarders are in the zones of its ends and survive the loss of the third. Positions follow
from the order of IDs, so a new or removed node moves no other, unless the width of the rows changes.

The first plan extended the sessions of the [relays](partial-partitions.md). Their probes run from end to end, which would have been 5,000 a second for each worker. So forwarding is a layer above
them. Relays keep each hop alive, and this layer handles only failed forwarders. A forwarder tells the other ends about each link reset, so that a killed leader is noticed as early as before.

## Results

`tailwater-sim 0 --scenario 192-node-traffic --log tailwater_sim::scenarios=info`. The most includes the coordinator.

| Nodes | Unrouted peers (median / most), before | With the grid | Messages for each unrouted append, before | With the grid |
|---|---|---|---|---|
| 96, with the grid forced on | Not run | 19 / 24 | Not run | 10.8 |
| 192 | 190 / 191 | 27 / 27 | 9.0 | 10.5 |
| 1,000 | 663 / 999 | 62 / 62 | 9.3 | 11.9 |

The figures from before are those of [the cells](cells.md#up-to-1000-nodes-in-the-simulator). The run with 1,000 nodes had a warm-up of 10 s, phases of 1 s and no routed phase, because the whole scenario
needs more than 12 GB. The simulator counts peers, and has neither compression nor shared connections. A peer is one socket if the workers share connections, as they do by default in such a cluster.
The scenario `forwarding` passed seeds 0 to 999 during development, and 1,000 to 1,199 at `7192a574`. There the harness also passed two minutes of network
faults, kills and pauses on nine nodes with `peer.max_mesh_nodes=0`.

96 processes on 28 cores, 30,000 unrouted appends/s, release builds, three alternating runs of 10 s. The machine was overloaded, and its host withheld a fifth of the CPU time in the first run.

| `peer.max_mesh_nodes` | Sockets for each node | Peer segments for each append | Peer bytes | CPU µs | p50 (ms) |
|---|---|---|---|---|---|
| 1,000 (direct) | 95 | 7.4, 7.0, 8.4 | 1,081-1,088 | 585, 560, 630 | 59, 186, 43 |
| 64 (grid) | 42, 19, 19 | 9.5, 6.9, 8.2 | 1,541-1,812 | 1,280, 647, 648 | 14,800, 432, 93 |

**The expectation of fewer packets was wrong at this load.** A node with 310 appends/s delays no write, so two hops on a fifth of the links are as many packets as one hop, and the latency doubles.
The grid therefore begins above 100 nodes, and not above 64 as planned. In the first run it collapsed and the generator failed. The doubled sockets show that routes were changing, and each change is a link reset. A route that has
become direct now stays so for 10 s. With that, `7192a574` ran 27 processes on four cores, overloaded by 9,000 unrouted appends/s, in development builds and three
alternating runs. The grid kept its 10 sockets for each node against 26, and no run failed. It had 5.4-5.5 segments for each append against 5.1-5.5, and a p99 of 4.1-5.2 s against 2.4-2.8 s.

## Costs

- A failed or unready forwarder causes a link reset for the pairs that use it, so their requests and subscriptions are repeated.
- A leader sees only the queue of the first hop. If the second is slow, the forwarder's queue overflows where the leader would have throttled its pushes.
- A large message is stored and then forwarded, and delays the later ones of its pair.

## Next things to try

- Measure again with writes that wait under CPU pressure. By calculation, 200,000 appends/s on 96 nodes put 700 messages a second on each of 18 links, against 70 on each of 88.
- Change forwarders without a link reset, by reordering at the destination for a moment.
- Let a cell's nodes be one row also after the cluster has grown, so that the hop across zones shares packets with replication.

## Rules in detail

The [manual](../docs/configuration.md) leaves out these details.

In a cluster of more than `peer.max_mesh_nodes` nodes, which is 100 by default, a node does not connect to all others. The nodes form a grid, and each sends
to its row, its column and the nodes with which it shares groups: about 70 of 1,000. Any other request, delivery or report passes through one
*forwarder*, which adds a hop but no further crossing of zones. Replication is always direct.

Each pair of nodes has two possible forwarders, and prefers a ready one. If both fail, it connects directly. When a forwarder fails, the
requests through it are repeated and the tails through it are subscribed again, which clients see only as a delay.
