# A restore dropped the first producers' receipts after 256 epochs

**Found by** an independent tester (a model), on real processes.

**How it showed.** One object held 300 epochs of a stream's first producer. After a restore, retries of its last append, and of the second producer's, got 409 although the bytes were stored.

**Cause.** The scanner kept a run's first 256 records of receipts, and each epoch has its own record.

**Fix** (4fdf461b). It keeps one summary for each producer: that of its last epoch, which is all that a restore uses.

**Test.** `restore_receipts_beside_producer_with_many_epochs` in `crates/node/tests/lifecycle/restore.rs` fails without the fix.
