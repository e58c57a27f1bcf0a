# Ejections that the cluster ended early lengthened the probation

**Found by** an independent tester (a model), with the fault harness. Release 0.4 has the same code.

**How it showed.** Under slow and reset links, a node was ejected four times in 28 s, and then stayed unready for minutes after the faults had ended.

**Cause.** Each ejection quadruples the probation. The first three ended within 0.8-5 s because the cluster could no longer spare the node, yet they took the probation to 320 s.

**Fix.** An ejection that ends before its probation leaves the probation as it was.

**Test.** `keep_probation_short_after_ejections_that_the_cluster_has_ended` in `crates/node/src/health/assessment.rs`.
