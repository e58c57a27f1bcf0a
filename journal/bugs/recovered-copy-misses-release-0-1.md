# After a recovery, a claim missed the uploads of release 0.1

**Found by** an independent tester (a model), on real processes.

**How it showed.** An upgraded copy ran `cluster recover` while its original of release 0.1 was idle. The original then uploaded every second, but `cluster claim-bucket` made the copy the owner.
With `tiering.accepted_epoch`, the copy deleted all 30 objects of the original.

**Cause.** The search listed only each group's local epoch, which the recovery had raised.

**Fix** (65bccea1). It lists all epochs up to that one, at the cost of a LIST for each.

**Test.** `notice_upload_of_release_0_1_after_recovery_of_copy` in `crates/node` fails without the fix. The tester's script passes.
