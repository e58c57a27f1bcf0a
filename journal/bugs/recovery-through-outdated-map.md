# A recovery through a node that had missed a scale-out rolled back all groups

**Found by** an independent tester (a model), on real processes.

**How it showed.** Node 3 was down while three nodes joined and took over its replicas. After the loss of nodes 1 and 2, `cluster recover`
through node 3 exited 0, and 0 of 24 streams kept their last append.

**Cause.** The command asked only the members of its node's cached map. All of those were dead, so nothing updated that map.

**Fix** (37d78af). Without a coordinator, nodes offer their map to members with an older one. A plan fails if a node reports members that
the planner does not know, and lists as unreachable the nodes that only `positions/` shows.

**Cost.** Up to eight control calls for each node and report interval while there is no coordinator.

**Tests.** `plan_with_nodes_that_joined_while_survivor_was_down` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fails on
d012c53.
