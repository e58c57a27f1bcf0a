# An active node without replicas kept the positions of its earlier runs

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** Such a node's keys in `positions/` stayed for as long as it had no replica.

**Cause.** Only voters and [drained nodes](drained-node-keeps-position.md) published a position, and only a publication deletes the earlier ones.

**Fix** (a489b3f). An active member publishes too if the map gives it no replica. It must hear a coordinator, because its map may be a backup's.

**Cost.** Such a node sends the requests of an idle voter.

**Test.** `replace_leftover_positions_of_active_node_without_replicas` in `crates/node/tests/lifecycle/membership.rs` fails without the fix.
