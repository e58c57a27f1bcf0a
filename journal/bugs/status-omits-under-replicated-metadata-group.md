# The status did not count an under-replicated metadata group

**Found by** an independent tester (a model), from the code. A test with whole nodes reproduced it.

**How it showed.** The last step of `cluster recover` waits until no group is under-replicated. It could end while the metadata group had one voter.

**Cause.** `groups_under_replicated` counted only stream groups.

**Fix** (2eac1ebf). It includes the metadata group.

**Cost.** It can exceed `groups_total` by one.

**Test.** `count_metadata_group_as_under_replicated` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs`.
