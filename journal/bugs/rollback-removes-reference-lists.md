# After a rollback of the bucket, a restore took erased objects for missing ones

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** Streams were erased, and the operator accepted a rollback to an earlier bucket. A restore then reported missing segments in their groups.

**Cause.** The rollback removed the reference lists that named those gaps, but the leaders remembered them as published.

**Fix** (cadde3b). The end of `rolled_back`, and each claim, makes the leaders compare their gaps with the bucket's lists again.

**Cost.** One read of the list for each group that has erased something. A rollback that keeps the last heartbeat goes unnoticed until the group's gaps or its leader change.

**Test.** `restore_erased_group_whose_reference_list_was_rolled_back` in `crates/node/tests/lifecycle/ownership/rollback.rs` fails without the fix.
