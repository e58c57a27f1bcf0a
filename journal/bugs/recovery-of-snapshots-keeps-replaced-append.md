# A recovery of outdated snapshots keeps a replaced append

**Status:** open, as [a limit](../../docs/recovery.md#what-is-kept).

**Found by** the author of 8408c189 (a model), by reasoning. An independent tester (a model) reproduced it on real processes.

**How it shows.** A leader writes `OLD;` while its followers are paused. All three nodes crash, and their disks are snapshotted. The followers
start, and acknowledge `NEW;` at the same offset. Later all disks are reverted to the snapshots. The cluster is `superseded`, and after
`cluster recover` that offset reads `OLD;`. With copied files instead of snapshots, the command cuts the append.

**Cause.** A superseded group whose voters could elect a leader keeps its most complete log, as that election would.

**Why it stays.** The logs equal those of an original that a drill has superseded, where a follower acknowledged the append and was then
rolled back. The drill's positions hide that rollback, and [a cut there loses acknowledged bytes](../outdated-state.md).

Release 0.2 did no better on the same steps. Its `cluster recover` planned to cut the append, but was refused five times because the bucket
seemed to be in use. Its status advised `cluster claim-bucket`, after which the offset read `OLD;` too.

**Test.** `cut_overwritten_append_in_recovery_of_outdated_snapshots` in `crates/node/tests/lifecycle/ownership/undetected.rs` is expected to fail.
