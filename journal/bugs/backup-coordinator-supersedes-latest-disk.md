# With one replica, a coordinator on a backup superseded its latest disk

**Found by** an independent tester (a model), on real processes. de4f570 has it too.

**How it showed.** Node 1 of three started on a backup from before the last heartbeat, and then returned to its latest disk. The cluster stayed `contested`. After a restart of all nodes, 18 of 18 reads got `cluster_superseded`.

**Cause.** `check_bucket` skipped `find_outdated_majority` beside a foreign heartbeat, on the assumption that such a cluster is superseded anyway. With the permit of a running peer it is only contested, and
[its heartbeat](contested-heartbeat-accepts-backups.md) is foreign to the latest disk. A copy that only a witness refuted wrote one too.

**Fix** (16565f1). A coordinator also consults the directory checks before a term's first contested heartbeat, and then counts positions of every branch. With one replica, a witness's evidence counts too.

**Cost.** The whole cluster refuses requests in these states. A `contested` original becomes `superseded` if its coordinator changes while a restarted majority lacks the other copy's positions.
If the latest disk is lost, `cluster claim-bucket` must precede `cluster recover`, as it had to before.

**Tests.** In `crates/node/tests/lifecycle/outdated_directories/coordinators.rs`, `refuse_backups_of_metadata_voters_beside_running_node` and `own_bucket_on_latest_disk_after_start_on_copy_that_peer_refutes`
fail without the fix. `recover_backup_of_sole_coordinator_after_claim` covers the lost disk. The tester's script passes.
