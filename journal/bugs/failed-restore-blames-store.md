# The groups of a failed restore blamed a working store

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** After two recoveries from lagging survivors, `cluster restore` [demanded `--accept-loss`](../restore.md#a-restore-after-a-recovery), which only the journal described. Its failed groups answered "the object store is unreachable".

**Cause.** Groups that wait for a restore or a repair share `storage_unavailable` with a failed store, and its message named only that.

**Fix** (83ff0072). The message names these causes and `cluster status`, and the manual describes the refusal. The refusal itself is intended: the bucket does not show which object has the kept bytes.

**Test.** None checks the message. The unit tests in `crates/tiering/src/maintenance/restore_plan.rs` cover the refusal's condition. The tester's run was not repeated.
