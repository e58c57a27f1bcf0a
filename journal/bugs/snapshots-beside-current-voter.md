# Snapshots of all disks serve if one of them lacks no published position

**Found by** an independent tester (a model). **Open.**

**How it showed.** Five nodes were copied, and three of them then published a later position. The copies started with a permit, and 7 of 24 streams
acknowledged other bytes at used offsets. With two of three nodes, the copies wrote a heartbeat, and the latest disks were `superseded` afterwards.
`claim-bucket` on such copies exited with 0 and left every group without a leader (one run).

**Cause.** Since 5c622fc, one voter that lacks no position prevents the verdict `superseded`, although it may only have published nothing since.
de4f570 compared no positions at all.

**Failed attempt.** A return to a [majority](snapshots-newer-than-heartbeat.md) passed the test below, but left a cluster `superseded` for good in seed 38 of
`membership`, and failed `own_bucket_after_power_loss_if_one_voter_is_current`. That test's disks are rolled back without a repair, so it expects the behavior of this bug.

**Left to try.** A majority, in which a directory counts as current once its replicas have rejoined above the published generations.

**Test.** `supersede_snapshots_of_which_only_a_majority_lacks_a_position` in `crates/node/tests/lifecycle/ownership/undetected.rs` is expected to fail.
