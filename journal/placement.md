# Placement and the metadata group

## Problem

The first version computed placement from the founders' list: a ring, on which a group takes three neighbours. A cluster
could not grow, shrink or replace a dead node. A placement must keep a quorum through the loss of a zone, move little,
balance the nodes, and give each node few replication peers, because batches are per peer.

## Where replicas go

`cargo run -p tailwater-placement --example compare_placements` uses 3,072 groups, 3 replicas and 3 zones. "Moved" is
the replicas copied, divided by the fewest that bring every node to its share. Below 1, the new nodes are left short.

| Nodes | Strategy | Moved | Peers, mean / most | Copysets | Replicas per node |
|---|---|---|---|---|---|
| 3 to 12 | Rendezvous hashing in each zone | 1.00 | 8.0 / 8 | 64 | 729-812 |
| | Ring, recomputed | 1.00 | 4.0 / 4 | 12 | 768-769 |
| | **Incremental** | 1.00 | 5.0 / 6 | 28 | 768-769 |
| 24 to 25 | Rendezvous | 0.63 | 16.6 / 17 | 574 | 304-421 |
| | Ring | 5.22 | 4.0 / 5 | 25 | 124-492 |
| | **Incremental** | 1.00 | 5.0 / 14 | 31 | 341-385 |
| 24 to 23 | Rendezvous | 0.83 | 15.3 / 16 | 448 | 345-472 |
| | Ring | 4.72 | 4.0 / 6 | 23 | 268-669 |
| | **Incremental** | 1.00 | 5.7 / 9 | 37 | 384-439 |
| 99 to 102 | Rendezvous | 0.52 | 63.2 / 68 | 2,955 | 67-121 |
| | Ring | 16.74 | 4.0 / 4 | 102 | 90-92 |
| | **Incremental** | 1.00 | 4.3 / 8 | 109 | 90-91 |
| 3 to 48, three at a time | Rendezvous | 0.97 | 32.0 / 32 | 2,154 | 161-221 |
| | Ring | 2.95 | 4.0 / 4 | 48 | 192-193 |
| | **Incremental** | 1.00 | 2.0 / 2 | 16 | 192-193 |
| 3 to 999 | Rendezvous | 1.03 | 18.2 / 35 | 3,073 | 1-18 |
| | Ring | 1.02 | 4.0 / 4 | 999 | 9-11 |
| | **Incremental** | 1.03 | 7.6 / 14 | 1,461 | 9-10 |

Hashing needs no stored placement, but nearly every pair of nodes shares a group, so nearly every double failure stops
one. The ring has the fewest peers, but one new node shifts every range, and unequal zones unbalance it. The ring
remains the founding placement. From there the incremental planner moves a replica only from a node above its share to one
below, and prefers a destination that already shares groups with the remaining replicas. The slowest plan, 3 to 999
nodes, took 0.55 s in a development build.

It has two weak cases. A single new node must take replicas from every node of its zone, so it gets many peers (14). And
nodes that arrive exactly one per zone form disjoint triples, so a failed node's leaderships fall on only two others.

## Where the map lives

These options were reasoned about, not measured.

| Option | Outcome |
|---|---|
| A stream of changes in an extra group, tailed by every node | Rejected. Appends are refused when the hot budget is full, which is when nodes must be added. Untiered bytes are never freed, and retention would need an exception. |
| Gossip | Rejected. Two planners could start conflicting moves. |
| The whole map as one value in the extra group's header | Chosen. Checkpoints and snapshots carry it unchanged. Each change writes the whole map to the log, at most five times a second. |

Each entry has the version of its last change, so any node can send the changes since any version without a log.

A move is one entry. Shards first drove every group toward the map's voters at all times; a leader with an old map would
then undo a later move. Now a leader changes its membership only while the entry says that the group is moving.

## Leaders

In the planner's model, 12 nodes had Zipf loads with ±50% noise each second, and the busiest groups all on one node. The
busiest node went from 6.9 to 2.35 times the mean in 1,985 transfers. Then 9 more followed in 300 s. The floor is 2.3,
because those groups share three nodes. Moving replicas by load would lower it; that is not built.

The founding placement first dealt groups to nodes in golden-ratio order, to cover the workers (`group % threads`) evenly.
With 24 nodes of 16 workers, that was off by 8 leaders where 8 were expected. Ranges of consecutive groups are off by at
most 1 for any number of workers, and are simpler.

The balancer also knew only nodes, although one worker does all of a group's work. It now adds that worker's load, scaled
to a whole node, to the node's load. In the planner's model:

| | Nodes only | Nodes and workers |
|---|---|---|
| Leaders for each worker, after growth from 3 nodes to 6 of 16 workers | 32 ± 11 | 32 ± 4 |
| To 12 nodes of 8 workers | 32 ± 12 | 32 ± 4 |
| To 24 nodes of 16 workers | 8 ± 9 | 8 ± 2 |
| Busiest worker over the mean: 6 nodes of 8 workers, Zipf loads with ±50% noise | 1.82 | 1.34 |
| Transfers in the first 180 s, and in the next 300 s | 3, 0 | 143, 38 |

The price is the last row: a worker's load is noisier than a node's, so a transfer every 8 s continues.

## Groups reported as unavailable on 984 machines

Three machines lost power, the coordinator among them. From 36 to 72 s later, with no load left, status called up to 883
of 3,072 groups unavailable. The logs give this sequence:

1. Node 8 became the coordinator at once. After the repair timeout, node 57 replaced the dead voter of the metadata group,
   and inherited its role as the preferred leader. So leadership moved to 57.
2. Node 57 announced itself to 980 nodes and stalled. Node 8 was elected again about a second later.
3. Every node began to search for a relay to 57, with three probes each 100 ms. Of 3,528 logged changes to a relay in that
   period, 3,516 were toward 57, which used 10 CPU-seconds on its one core. No other node had more than two.
4. Announcements had no term, so a late one from 57 replaced 8's, and a redirect was ignored for two report intervals. The
   count jumped 15 s after 8's second election, which is when reports expire. This step is inferred from the code and that
   timing; the logs do not show where reports went.

So the groups had leaders, apart from the few on node 57, and the coordinator lacked their reports. Each step has a fix:
the metadata group has no preferred leader, announcements carry the term, and path timers slow down with the cluster's
size (at 1,000 nodes, a tenth of the probes). Status now calls a group unavailable only if its own voters say so, and
otherwise unknown. The run was not repeated. With a preferred leader for the metadata group, the simulator's
`100-nodes` scenario fails on both seeds that were tried.

The same run had 1,885 sockets on the median node: one to and one from each peer. Closing idle ones sooner was reasoned
about and rejected. Each pair exchanged a request about every 25 s, so nearly every request would wait for two handshakes,
and p50 was 181 ms in the first second, while connections opened, against 13 ms at the end. The sockets and the load
together added 27 MiB. Forwarding over two hops would bound them, but costs every request a hop.

## Latency during moves

Growth from 3 to 12 nodes tripled the delivery p99 (34 against 11.5 ms). Every snapshot offer, installation and removal
requested a checkpoint, and a checkpoint saves all changed groups. Nodes wrote eight a second instead of one in five
seconds. These are single runs at 10,000 appends/s on one 8-core virtual machine, with p99 over the whole run of
45 to 75 s, which includes 15 s before the first move. The machine
was noisy: twelve nodes without moves gave anything from 11 to 20 ms.

| Checkpoints for moves | `move_concurrency` | Data on | p99 | Time to grow |
|---|---|---|---|---|
| At once | 32 | Disk | 23.4 ms | 46 s |
| At once | 32 | tmpfs | 13.7 ms | Not finished |
| One a second | 32 | tmpfs | 12.0 ms | Not finished |
| **One a second** | **32** | Disk | 13.6 ms | Not finished |
| One a second | 64 | Disk | 26.1 ms, in a noisy period | 27 s |
| One in 2 s | 128 | Disk | 22.8 ms | 18 s |
| One in 5 s | 128 | Disk | 18.2 ms | Not finished |

So the cost was mostly checkpoints on the shared disk. Making up the lost speed with more concurrency brought the latency
back, and rarer checkpoints are larger and come on all replicas together. The interval is 1 s with jitter, and a voter's
catch-up is not delayed. The price: growth takes 57 s instead of 50, and shrinking to 5 nodes 140 s instead of 97.
Discards from replacing the map file were a wrong guess; they took 0.3 ms each.

Shrinking also paused some appends for 550 ms. Draining four of seven nodes, with 768 groups:

| | Elections won | Campaigns after a failed election |
|---|---|---|
| Before | 763 | 100 |
| A removed leader hands over to the preferred voter, not to the longest log | 535 | 88 |
| And no transfer starts while the group has learners | 438 | 0 |

The first change was a wrong guess at the pause, but it saves a second transfer. The cause was that a learner's first
response makes the leader append an entry, even after it has told a successor to campaign. The successor then lost.

## Move timeouts

A destination whose disk hangs still reports, so it is never down, and its moves held their slots forever. The first fix
cancelled a move and delayed its group for one timeout. In the planner's model, slow groups then came back with doubled
timeouts and starved groups that had never been tried. Groups now queue by their number of timeouts.

## What tests found

| Found by | Bug | Fix |
|---|---|---|
| Simulator, 8 of 200 seeds | A replica removed during its node's absence stayed forever. Nobody sent that node heartbeats, so it knew no time and never campaigned, and only a campaign reveals a removal. | It asks the target voters without needing a time. |
| Simulator | A sole voter that restarted in a move waited for a clock from its learner, which did not know it yet. | Only voting peers are waited for. |
| Simulator | A wiped node took an old map from its seed, found no replica missing, and reported ready. The next wipe then destroyed a majority. | After an untrusted start, readiness waits for the coordinator's map. |
| `dev --nodes 100` on an overloaded machine | Each idle node had 204 to 212 sockets. Slow paths search for a relay among all nodes, which is the likely cause. | Relays come from eight fixed nodes, and idle connections close. The median fell to 51. |
| Reading the router | Idle tails on 1,000 nodes would cost each router about 5,000 pings a second. | 100 a second in all. A paused leader of idle tails is then noticed in up to 10 s instead of 0.7 s. |

## Rules in detail

The [manual](../docs/operations.md) leaves out these details.

### Fields of `cluster status --json`

| Field | Meaning |
|---|---|
| `groups_total`, `groups_available` | All groups, and those whose leader has reported |
| `groups_unavailable`, `unavailable_group_ids` | Groups without a leader, and the first 100 of them. A leadership transfer briefly puts a group here or in the next row |
| `groups_unknown`, `unknown_group_ids` | The rest. This is brief after a coordinator change; otherwise the answering node cannot connect to the leader |
| `groups_under_replicated` | Groups, the metadata group included, with a voter that is down, unverified or catching up |
| `groups_zone_dependent` | Groups that the loss of one zone would stop |
| `groups_moving`, `groups_to_move` | Running moves, and those plus the planned ones (`null` before a plan) |
| `remaining_seconds.rebuild`, `.moves`, `.upload_backlog` | Estimates of when no group will be under-replicated, when the moves and drains will end, and when the uploads will have caught up. Each extrapolates the last ten minutes at most, and is `null` unless that work is shrinking |
| `layout` | `cells` or `triples`, from the start of a migration |
| `coordinator`, `map_version` | The metadata group's leader, and the version of the [cluster map](../docs/architecture.md#placement-and-failure-detection) |
| `nodes[].state` | `active`, `dead`, `draining`, `drained` or `removing` |
| `nodes[].connection_error` | Why the answering node got no report from that node, such as a timeout, an expired certificate or another version |
| `nodes[].last_store_error` | The age and the text of the node's last error from the object store, if it is under five minutes old |
| `nodes[].row_bytes`, `row_capacity_bytes`, `is_disk_full` | The size of the node's rows, the size at which they would [fill its disk](../docs/runbooks.md#a-disk-is-filling-up), and whether it is full |
| `remedies` | Why groups wait, and what you can do |

Each node also has `is_reachable`, `is_ready`, `replica_count`, `leader_count`, `leader_load` (requests a second, plus
one per 4 KiB written), `untiered_bytes`, `hot_budget_bytes` and `upload_backlog_segments`.

Status opens a new connection to each node. Established connections outlast their certificate, so a cluster can still
serve while these handshakes fail. Status then names the error, and advises no command that can lose data.

The cluster is settled when no group is unavailable, unknown, under-replicated or to be moved. Above 32 nodes, status
comes from periodic reports, which are up to 5 s old at 1,000 nodes.

### Administrative endpoints

The `cluster` commands call these paths under `/v1/cluster/` on the client port.

| Request | JSON body | Errors |
|---|---|---|
| `GET status` | | |
| `GET top`, which returns `total`, `streams`, `prefixes`, `subjects` and `unreachable_nodes` | | 503 `not_ready` |
| `GET` or `POST settings`, which return each key's override or `null` | The text of each changed key, or `null` to remove its override | 400 `invalid_setting`, 503 `not_ready` or `metadata_unavailable` |
| `POST init` | `groups`, `replicas`, `layout` | 400 `invalid_cluster` or `invalid_object_store`, 409 `already_initialized`, 503 `seed_unavailable` |
| `POST restore` | Optional `from`, `branch`, `replicas`, `layout`, `accept_loss` | The same, 400 `invalid_source`, 503 `storage_unavailable` |
| `POST finalize-upgrade`, which returns `previous_version` and `cluster_version` | | 409 `upgrade_refused`, 503 `metadata_unavailable` or `storage_unavailable` |
| `POST form-triples` | | 409 `change_refused` below cluster version 10, 503 `metadata_unavailable` |
| `POST drain`, `undrain`, `remove` | `nodes` | 400 `invalid_nodes`, 404 `unknown_node`, 409 `change_refused`, 503 `metadata_unavailable` |
| `POST claim-bucket`, which answers once the cluster is the owner | Optional `accept_loss` | 400 `invalid_confirmation`, 409 `cluster_superseded`, `bucket_in_use` or `missing_objects`, 503 `metadata_unavailable` or `storage_unavailable`, 504 `outcome_unknown` |
| `POST trust-disk`, which returns `replica_count` | `node`, `skip_bucket_check` | 400 `invalid_nodes`, 404 `unknown_node`, 409 `directory_superseded`, 503 `not_ready`, `storage_unavailable` |
| `POST resume`, which answers once every group is available | | 409 `bucket_in_use`, 503 `not_ready` or `groups_unavailable` |
| `GET recover`, which returns `plan_id`, `unreachable_nodes`, `is_superseded`, `groups` and `missing_objects` | | 409 `node_removed` or `bucket_in_use`, 503 `recovery_unavailable` |
| `POST recover`, which returns `epoch` | `plan_id` | The same, 400 `invalid_confirmation`, 409 `plan_changed`, `corrupt_survivor` or `epochs_exhausted` |

Each of a plan's `groups` has `group`, `survivor`, `last_entry`, `committed_index`, `unconfirmed`, `missing_voters` and `has_quorum`.
`GET recover/unconfirmed` lists `objects`, and `GET recover/unconfirmed/NAME` returns one's
[operations](../docs/recovery.md#what-is-kept). An `entry` can occur in several objects.

### Joins, balancing and repairs

Start each with an empty data directory, an unused `node.id`, the cluster's `object_store.*` settings, and any member in
`cluster.seeds`. It serves at once, and its replicas arrive in the background. Start several together, so that no
replica moves twice. A node with its data may restart at another address or in another zone. Host names in
`peer.advertise` are resolved for each connection. A new node with the `peer.advertise` of a running member exits.

Replicas are balanced by count within each zone, and repairs go first. A move that exceeds `cluster.move_timeout` is
cancelled, and its group queues behind the others.

Leaderships are balanced by request rate, over nodes and worker threads. Each moves at most once a minute, and only
among its group's replicas, so hot groups that share all their nodes stay on those nodes.

The node copies its replicas from all their leaders at once, as fast as [appends allow](../docs/capacity.md#background-traffic), and at least fast
enough to finish in about 40 minutes. Once the first replicas have arrived, `cluster status` prints the estimated time left.

Without a quorum in the metadata group, requests and failover continue, while joins, repairs and balancing wait.

`drain` and `remove` wait unless given `--no-wait`, and are refused if fewer nodes than replicas would remain. The nodes
keep forwarding requests until you stop them. A removed node's ID can join again with an empty data directory, at any
address. A process on the removed node's directory then exits.
