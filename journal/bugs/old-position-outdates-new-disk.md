# A sole voter's new disk was refused after a restart

**Found by** an independent tester (a model), on real processes. It is a regression of [bfa8e4d](empty-start-erases-position.md).

**How it showed.** After a drain, a new disk and a clean restart, 100 of 300 groups needed `cluster recover`.

**Cause.** Replicas were still moving to the node at its first publication, so the old disk's position stayed until the next one. A sole voter is refused for any position that it lacks.

**Fix** (7c0df75). The old position stays only in a cluster with several replicas, and only for groups in which the node was a voter before any move. The end of the rejoin causes a publication.

**Cost.** One more publication after a rejoin.

**Test.** `lead_on_new_disk_after_its_first_publication` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix.
