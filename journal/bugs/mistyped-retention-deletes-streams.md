# One mistyped `streams.retention` deleted streams for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one replica, a typo on one node deleted 16 of 48 streams. With three, a typo on two nodes deleted all while the
third was down.

**Cause.** The longest value applied only among running nodes that share a group.

**Fix** (37d78af). A node saves the value in effect, and lowers it only after every member has reported its setting. A node without a saved
value expires nothing by retention until all members have answered, or one that has a value.

**Cost.** A shorter value waits for each stopped member to return or be removed. A typo on all nodes cannot be told from an intended change.

**Tests.** Both tests of `crates/node/tests/lifecycle/retention.rs` fail on d012c53.

**A regression.** A tester (a model) showed that nothing expired after an upgrade beside a dead member, because no node had a saved value. Since 5c622fc,
such a node takes the longest value among a majority of the live members. `expire_streams_after_upgrade_beside_dead_member` fails without that.

**That let a majority with a typo delete streams** just after an upgrade, while the last node was still starting. A reviewer (a model) saw it by reading. Since 8857711,
if no node has a value, every active member must answer, so expiry waits until a stopped one counts as dead. `ignore_short_retention_of_majority_after_upgrade` fails
without that.

**A typo on all nodes but a dead one still applied.** Since fa9f819, every member must answer, and `cluster status` names the dead ones that expiry waits for.
`expire_streams_after_upgrade_only_once_dead_member_is_removed` replaces the test of 5c622fc.

That test fails with `NotFound` without the change. It caused [another regression](drained-member-suspends-retention.md).
