# An empty start during a drain outdated a sole voter's real disk

**Found by** an independent tester (a model), on real processes.

**How it showed.** A draining node ran for a minute without its volume. On its real disk, 30 of 90 groups then needed `cluster recover`.

**Cause.** A draining node without replicas counted as drained, and so published a position.

**Fix** (7c0df75). It counts only if the map has it in no group.

**Cost.** None.

**Test.** `lead_on_real_disk_after_start_without_volume_during_drain` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix.
