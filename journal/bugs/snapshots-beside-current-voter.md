# Snapshots of all disks served if one of them lacked no published position

**Status:** since e1f546e8, [a fingerprint reveals](../copied-directories.md) copied files. The remaining cases below need a snapshot that preserves it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Five nodes were copied, and three of them then published a later position. The copies started with a permit, and 7 of 24 streams
acknowledged other bytes at used offsets. With two of three nodes, the copies wrote a heartbeat, and the latest disks were `superseded` afterwards.
`claim-bucket` on such copies exited with 0 and left every group without a leader.

**Cause.** Since 5c622fc, one voter of the metadata group that lacked no position prevented the verdict `superseded`, although it may only have published nothing since.
de4f570 compared no positions at all.

**Failed attempt.** A plain [majority](snapshots-newer-than-heartbeat.md) of the metadata group's voters counts directories that have rejoined since, and misses
outdated nodes outside that group. Its failure in seed 38 of `membership` was [another bug](removed-node-stays-superseded.md), which it only exposed.

**Fix** (25f5e50). Each node reports the replicas that [vote as lost](outdated-majority-elects-leader.md) because of a position. A coordinator without a permit asks all
members, and announces `superseded` if they are a majority of any group. That group could not elect a leader anyway, so the verdict has no false case of its own and lasts
through restarts. Positions of a discarded branch do not count, and an unreachable voter ends no refusal. `cluster recover` works in that state, and a
[claim is durable](claim-forgotten-after-restart.md).

**Cost.** After a restart of all nodes, one group with an outdated majority stops all groups, and so does a majority that runs but has no answer of the bucket yet.
The coordinator makes about two calls to each member.

**What remains.** If only a minority of each group has published since the snapshots, the bucket shows what it shows after one rollback and a power loss, and they
[serve](undetectable-copies.md). Commit indexes in the positions could narrow that further. They were not built.

**Tests.** `supersede_snapshots_of_which_only_a_majority_lacks_a_position`, `stay_superseded_while_one_voter_restarts`, `recover_cluster_that_only_positions_supersede` and
`refuse_requests_until_outdated_majority_of_one_group_has_its_latest_disks` in `crates/node/tests/lifecycle/ownership/positions.rs` fail without the fix.
The tester's three scripts pass.
