# During a zone's outage, `cluster remove` of one of its nodes rebuilds nothing

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Nine nodes in three zones. One zone's three nodes are killed, and the operator removes the first of them.

**Expected.** Its replicas are rebuilt, or the command says that the zone's other nodes must be removed too.

**Observed.** No move starts. After its `--timeout` of 40 s, the command fails with "0 groups are unavailable and 0 are unknown". The status shows 36 of 36 groups under-replicated, none to
move, and no remedy for that. By the code, the default command would wait for an hour, until the other two count as dead.

**Frequency.** 2 of 2 runs. The control, which removes all three nodes in one command and finishes within seconds: 0 of 1.

**Cause.** The zone rule counts active nodes that are down (`crates/placement/src/goal.rs`), so it still allows only one replica in each zone. A destination must be up, and within that
limit (`goal.rs`). No node is both, so the goal keeps the removed node.

**Fix** (8342e2cf). If an operator removes or drains a node that is down, and its zone has no destination, its replicas follow the zone rule of the nodes that are up. They move back when a node of that zone returns.
A draining node that is up keeps its replicas meanwhile, because moving them would only lower the redundancy.

**Test.** `rebuild_replicas_of_removed_node_outside_its_dead_zone_and_move_them_back` in `crates/placement/tests/planner/main.rs` fails without the fix. With it, the tester's command finished in about 2 s, in one run.

**Cost.** Until the zone returns, those groups have a quorum within one zone, as they had after the removal of the whole zone.
