# Split roles of workers

## Problem

On two-core machines in a large cluster, two symmetric workers wait for each other: each has half of the groups, peers and
clients, so most steps of a commit cross between them. In a prototype, worker 0 owned all groups and read all peer connections,
and worker 1 served all clients. That gave a p50 of 21 ms and a p99 of about 55 ms, against 25 and 80 ms.
[The waits of the peak](peer-turns.md) has the measurements. This file records how the prototype became `node.replication_threads`.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| The default | Split exactly two workers, from nine nodes on | Only that case was measured. Small clusters are limited by CPU time, and one role cannot use the idle time of the other |
| When it is decided | When the node loads or gets its first cluster map | An empty node does not know the size of its cluster. Groups are assigned to workers at each start, so any restart can change the layout |
| A worker without groups | Keeps an empty shard | An optional shard would add a branch to every event, and the empty one already answers delay probes |
| What peers see | The number of shards in heartbeats and reports | Nodes could always have different numbers of workers, so no format changes |
| Delay probes | All workers answer, and give their whole number | An answer vouches for the reports of one router on its own path. If only the shard answered, a timer could fire while a report waits in the other worker |
| Failed peers | A shard passes each timeout to the workers without groups | Otherwise their routers measure silence only from their own first request |
| Relays | Addressed to any worker, as before | Each worker probes its own paths. Pings and forwarded messages go to a shard |
| `peer.share_connections=false` | Keeps the symmetric layout | Split roles need shared links, and existing configurations must keep working |

## Budgets

The budgets for rows, logs, unsaved changes, stored reads and catch-up are divided among the shards. Those for connections, tails,
bodies and tokens are divided among the workers with clients. The routers of the shards still run pending tasks and feeds, so they
get one of the routers' eight percent.

Limits that bound the length of one thread's turn stay per thread, such as the transfers, postponements and tail refreshes in a tick.
A split node therefore has half of them. When postponements run out, the group's clock stops, so timers fire later and never earlier.
TLS handshakes and token signatures likewise get the time of one thread instead of two.

## Checks

- `crates/node/tests/lifecycle/worker_roles.rs` and `failover.rs`, and `crates/cli/tests/cluster/worker_roles.rs`.
- The simulator draws the number of shards for each process run.
- A split node ran beside two nodes of 61ca79ea, and of d1f6065f, with one, two and three workers. Appends and tails continued
  through a pause of either kind of node.
