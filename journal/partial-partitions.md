# Partial and one-way partitions

## Problem

With pre-vote, a leader keeps its place while a majority hears it. A gateway that cannot reach that leader then has no
path to the group for as long as the cut lasts.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Move leadership to a node that all can reach | Works for three nodes. With more, different gateways want different leaders, and one may not exist. |
| Let followers forward requests | Covers requests but not pushes to tails, and leaves the cut replica behind. |
| Relay all of a worker's messages through a third node | One mechanism below Raft, the router and snapshots. |

Each worker probes the paths that it uses five times a second, along with a message that it sends anyway. It switches
only when a relayed probe returns and a direct one does not, so a dead node causes no switch. Relayed messages are
numbered, since the relay's own losses would otherwise stall a tail unnoticed. The direct path pays one map lookup for
each message; its effect on throughput was not measured.

## Results

Simulated time, three nodes, 24 writers and tails, a 15 s fault (`crates/node/tests/lifecycle/failover.rs`).

| Fault | Longest write pause |
|---|---|
| One link cut, in one or both directions | 0.42 s |
| Node isolated, paused, or unable to send | 0.71 s |
| Node unable to receive | 1.13 s (11.4 s before the fix below) |
| Hung WAL fsync | 0.02 s |

## What failed

- A node that can send but not receive looks healthy. The test passed at first (1.26 s), and failed with an 11.4 s pause
  once leaders were balanced by load. From the code: a leader whose preferred successor is that node starts a transfer,
  refuses writes until it times out, and starts the next at once. Heartbeats now say whether their sender hears the
  receiver, and a failed transfer is followed by 500 ms of writes. The two changes were not measured separately.
- The simulator reported replicas that voted without having rejoined. Its check did not see relayed messages; it now
  decodes them.

## Rules in detail

The [manual](../docs/architecture.md#placement-and-failure-detection) leaves out these details.

A shard's groups share one failure detector. When a peer's connection closes, or it is silent for 700 ms, the groups
that it led hold staggered elections with pre-vote. A group without contact for 3 s does so too. Messages between two
nodes that cannot reach each other are [relayed](../crates/node/src/relay/mod.rs) through a third. A node whose disk
stalls, or that is otherwise [unhealthy](../docs/operations.md#readiness), transfers its leaderships, or resigns if the transfers time out.
So does one that reaches its quorum only through relays.

A large message holds up the heartbeats behind it. For up to 10 s, its arriving bytes count as contact at both ends of the link.
