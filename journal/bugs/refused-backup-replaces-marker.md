# A refused start on a backup made the latest directory count as lost

**Found by** an independent tester (a model), on real processes. Another found the case after a reboot.

**How it showed.** A node started on a backup by mistake, and served nothing. Back on its latest directory, its replicas were lost, and only `cluster recover` was left.

**Cause.** The backup's run wrote its own position to the freshness marker. The latest directory lacks that position, like a rolled-back one.

**Fix.** The marker keeps the displaced position until a replica of the starting directory is verified, and a log that ends there is unverified (5ee30a4). That missed a marker without a position,
as after a reboot, which now refutes no log until then (7dafa75). The metadata group counts only as a node's only group, because it elects a leader on any directory.

**Cost.** In that interval, a rollback on the same machine looks like a reboot.

**Tests.** `lead_on_latest_directory_after_refused_backup_on_its_machine` and `lead_on_latest_directory_after_reboot_and_refused_backup_on_its_machine` in `crates/node/tests/lifecycle/sole_voters.rs`
fail without their fixes. The second tester's script passes with one and three replicas.
