# An earlier `tiering.accepted_epoch` accepted a new recovery

**Found by** an independent tester (a model), from the code. A test with whole nodes reproduced it.

**How it showed.** A backup of the bucket from before a recovery hands out that epoch again. The setting from the first time then accepted the new recovery at the
next restart, which deletes its unconfirmed operations and discarded objects.

**Cause.** The setting names only a number.

**Fix** (2eac1ebf). The command starts an epoch above the setting of the node that runs it.

**Cost.** A setting that is too high uses up epochs. A value of 999 or more is ignored, and so is one that only other nodes have.

**Test.** `start_no_epoch_that_earlier_setting_accepts` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs`.
