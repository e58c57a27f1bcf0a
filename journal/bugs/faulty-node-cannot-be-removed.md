# A running node with a faulty disk could not be removed, and one in a crash loop was never repaired

**Found by** an independent tester (a model), on real processes.

**How it showed.** `cluster remove` and `drain` never moved the under-replicated groups of a node with a hung or full disk. A node that stopped with ENOSPC and was restarted
every second stayed `active`, with 15 of 24 groups on two replicas.

**Cause.** Any report counted as a sign of life. A move was a repair only if the leaving voter was silent, and any other move needed healthy voters.

**Fix** (238d802). An unhealthy voter on a node that is not `active` counts as lost. A report names its process, and restarts without a run of a tenth of `cluster.repair_timeout`
count like silence.

**Cost.** One more field in a report. A node that keeps running with a hung disk still needs `cluster remove`.

**Tests.** `drain_node_that_reports_with_unhealthy_replicas` and `rebuild_replicas_of_node_in_a_crash_loop` in `crates/placement/tests/planner/main.rs` fail without the fix. Both of the tester's scripts pass.
