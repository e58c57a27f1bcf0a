# Status advised a second `cluster recover`

**Found by** an independent tester (a model), on real processes. The script is lost, and two cases were reproduced on in-memory nodes.

**How it showed.** While the old voters copied the recovered groups, status said that groups lack a majority. It did so when the survivor restarted, and when a repaired group had no leader.

**Cause.** A node with any lost replica counted as lost in all groups. The map also names three voters while the survivor is the only one.

**Fix** (bcb6f73). A report lists the intact replicas of a node that has lost ones, and its sole voters without a leader.
That fix also named no lost majority while any node was starting, and another tester (a model) showed that a mistyped bucket makes this last. Since 951a1d6, a starting node only hides the lost replicas of its own groups.

**Cost.** Such a node's reports grow by a group ID for each intact replica.

**Tests.** `advise_no_second_recovery_while_survivor_restarts` and `advise_no_second_recovery_for_lost_replicas_of_other_groups` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fail without the first fix, and
`name_lost_majority_beside_node_that_waits_for_its_bucket` without the second.
