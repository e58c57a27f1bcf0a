# During a zone's outage, `cluster remove` of one of its nodes rebuilds nothing

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Nine nodes in three zones. One zone's three nodes are killed, and the operator removes the first of them.

**Expected.** Its replicas are rebuilt, or the command says that the zone's other nodes must be removed too.

**Observed.** No move starts. After its `--timeout` of 40 s, the command fails with "0 groups are unavailable and 0 are unknown". The status shows 36 of 36 groups under-replicated, none to
move, and no remedy for that. By the code, the default command would wait for an hour, until the other two count as dead.

**Frequency.** 2 of 2 runs. The control, which removes all three nodes in one command and finishes within seconds: 0 of 1.

**Cause.** The zone rule counts active nodes that are down (`crates/placement/src/goal.rs`), so it still allows only one replica in each zone. A destination must be up, and within that
limit (`goal.rs`). No node is both, so the goal keeps the removed node.

**Elsewhere.** `cluster drain` uses the same rule.

**Workaround.** Remove all nodes of that zone in one command.

**Test.** [`removal_in_dead_zone_rebuilds_nothing.py`](../../tests/known-bugs/slow/removal_in_dead_zone_rebuilds_nothing.py) is expected to fail. The bug showed in its one run at f07b3f41: 36 groups stayed under-replicated, and the only remedy concerned `streams.retention`.
