# An upgrade in place could miss a copy that runs release 0.1

**Found by** the project's journal, by reasoning.

**How it showed.** In a test with 128 groups and one foreign upload, the upgraded cluster became the owner.

**Cause.** The coordinator looked at 64 groups.

**Fix** (37d78af). It looks at every group of which it has a replica.

**Cost.** One LIST for each such group, once. In a cluster with more nodes than replicas, that is still a sample.

**Tests.** `notice_one_upload_of_release_0_1_among_many_groups` in `crates/node/tests/lifecycle/ownership/copies.rs` fails on d012c53.
