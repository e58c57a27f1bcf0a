# One directory from the test of a backup made the running majority erase its replicas

**Status: fixed from cluster version 9.**

**Found by** an independent tester (a model), on real processes, in 6 of 6 runs. 9521f151 had it too.

**How it showed.** A backup was tested as the manual says: on other hosts, with a copy of the bucket and `cluster recover`. Later, one production node started on its directory of that test. Within seconds, the two
healthy nodes had erased all their replicas, without any command.

**Cause.** A replica yields to any later epoch, and nothing checked that this cluster had had that recovery. The [check of recovery IDs](restored-bucket-reuses-epoch.md) compared only the epochs that both sides knew.

**Fix** (2c4dedcd). A directory with a recovery's ID starts only if the bucket or a running peer has that ID. If the bucket and all running peers lack it, the node exits. Without a running peer it waits, because the original
nodes may start later. The status and `/readyz` name that wait, which the same tester had found to have [no remedy](status-lacks-remedy-after-recovery.md).

**Cost.** If the bucket is rolled back to before a recovery and all nodes restart, they need `cluster resume`. A node also exits in that state if its only running peers were down throughout the recovery.

**What remains.** The directory has no ID if the test ran below cluster version 9. And `cluster resume` lets such a directory start while no original node runs. Raft itself still trusts any later epoch.
The second case must start, because it [equals the survivor of a real recovery](stale-nodes-refuse-survivor.md) on a bucket that is rolled back. No fix was tried for the first.

By reading, a rollback to release 0.3 does not rule one out. That release cannot read a record with IDs, but the directory's terms have its epoch. A node could refuse an epoch that the bucket and all running peers lack, with no new format.
That would miss a drill with an epoch that the original has also used, and bring the second case's wrong refusal to every cluster. A node that runs release 0.3 makes no check at all.

**Tests.** `refuse_directory_of_drill_beside_original_majority` and `start_recovered_nodes_on_earlier_bucket_after_resume` in `crates/node/tests/lifecycle/forced_recovery/drill_directories.rs` fail without the fix.
`refuse_directory_of_drill_at_cluster_version_8` is expected to fail.
