# Founding a cluster

## Problem

An empty data directory means either "new cluster" or "this disk was replaced". In the first case the replicas must
vote at once, or no leader is ever elected. In the second they must not, because the node has forgotten its votes and
entries. The same command line starts the node in both cases.

## Options

These were reasoned about, not measured.

| Option | Outcome |
|---|---|
| Found automatically when all seeds are empty | Rejected. If every disk is unmounted, a second cluster silently replaces the first. |
| A `--bootstrap` flag or setting | Rejected. It stays in the unit file, and the next replaced disk starts as a verified voter with an empty log. |
| `init` tells each node "you are a founder" | Rejected. A delayed or retried message can reach a node that has since voted and been wiped. |
| `init` records each empty node's random run ID in the descriptor | Chosen. Only the process that was seen empty finds its own run ID, so the descriptor can be copied and polled freely. |

Two concurrent `init` calls would build two descriptors with the same run IDs, and the nodes could split between them.
So the node with the lowest ID saves a descriptor first, and an attempt that loses there tells no other node.

A founder writes the identity file with `needs_bootstrap`, then its first checkpoint and WAL batch, then clears the flag.
A run that finds the flag repeats these steps, but as unverified: it cannot tell a crash from a rollback to that moment.
Writing the replicas first was rejected, because a crash would leave replicas that belong to no known cluster.

Control calls go to an address, on their own connection, and not through the workers' transport: before `init` there is no
cluster ID, no node list and no worker. The same call lets a node that restarts on another port announce its address.

## Checked by

`crates/node/tests/lifecycle` runs whole nodes in memory: three concurrent `init` calls give one cluster, and a wiped or
rolled-back node forms no quorum with a lagging one. A crash between the founder's three writes is not tested.

## Rules in detail

The [manual](../docs/deployment.md#create-the-cluster) leaves out these details.

On the node that gets `cluster init`, `cluster.seeds` must list all initial nodes, or a name with their addresses. They must be running and empty. The others need only that node
as their seed. The counts of groups (1 to 65,536) and replicas (1, 3 or 5), and the
[partition delimiter](../docs/conversations.md#partition-keys), cannot change later. If a seed's name leads only to the node itself, the command
requires `--replicas`.

A node ignores SIGHUP, because it reloads its keys and certificates by itself.
