# Status advised a second `cluster recover`

**Found by** an independent tester (a model), on real processes. The script is lost, and two cases were reproduced on in-memory nodes.

**How it showed.** While the old voters copied the recovered groups, status said that groups lack a majority. It did so when the survivor restarted, and when a repaired group had no leader.

**Cause.** A node with any lost replica counted as lost in all groups. The map also names three voters while the survivor is the only one.

**Fix** (bcb6f73). A report lists the intact replicas of a node that has lost ones, and its sole voters without a leader. Status also names no lost majority while a node loads its replicas.

**Cost.** Such a node's reports grow by a group ID for each intact replica.

**Tests.** `advise_no_second_recovery_while_survivor_restarts` and `advise_no_second_recovery_for_lost_replicas_of_other_groups` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fail without the fix.
