# A node with up to twice the documented free space never restored its replicas

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 591 MiB free and a documented limit of 374 MiB, an empty node stayed `recovering` and logged no reason.

**Cause.** Snapshots were refused at the threshold for early trimming, which is twice the limit.

**Fix** (702f082). They are refused at the limit itself, where the node also logs its warning.

**Cost.** A snapshot can bring the disk to the limit at which the node stops taking entries.

**Test.** `accept_snapshot_while_the_disk_is_low_but_not_full` in `crates/replica-store/tests/store/snapshots.rs` fails without the fix. The tester's script passes.
