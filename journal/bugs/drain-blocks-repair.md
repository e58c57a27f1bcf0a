# A drain kept a dead node's replicas from being rebuilt

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of four nodes died during the drain of another. 34 of 200 groups stayed on two live replicas.

**Cause.** The only free destination replaced the draining node. That move is no repair, so it waited for the dead voter.

**Fix** (f8d0fe1). Among the nodes that must leave a group, those that are down are replaced first.

**Cost.** None is known.

**Test.** `replace_dead_node_before_draining_one` in `crates/placement/tests/planner/main.rs` fails without the fix. The tester's script passes.
