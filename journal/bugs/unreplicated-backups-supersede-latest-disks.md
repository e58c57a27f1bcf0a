# With one replica, backups that served nothing superseded the latest disks

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes started once on backups, and no group was available. On their latest disks, the cluster was then `superseded`.

**Cause.** Sole voters did not count toward [the verdict by positions](snapshots-beside-current-voter.md), so the backups' coordinator wrote a heartbeat. Its leadership of the
metadata group also let it publish a position.

**Fix** (f9bdcb9). With one replica, a coordinator whose own directory lacks a position announces `superseded`. The metadata group alone causes no publication, unless it is the node's only group.

**Cost.** The other nodes' groups refuse requests while the coordinator runs on a backup. They already did if a heartbeat had followed that backup.

**Tests.** `own_bucket_on_latest_disks_after_start_on_backups` and `recover_unreplicated_cluster_on_backups_of_all_nodes` in `crates/node/tests/lifecycle/sole_voters.rs` fail without the fix.
`lead_on_latest_disk_of_coordinator_after_start_on_backup` covers one backup beside running nodes, and `lead_on_latest_disk_of_coordinator_after_start_on_backup_without_bucket` fails if the metadata group alone counts as voting. The tester's script passes.
