# Open: with one replica, backups that served nothing supersede the latest disks

**Found by** an independent tester (a model), on real processes.

**How it shows.** All nodes start once on backups, and no group is available. On their latest disks, the cluster is then `superseded`, for which the remedy is `cluster claim-bucket`.

**Cause.** Sole voters do not count toward [the verdict by positions](snapshots-beside-current-voter.md), so the backups' coordinator writes a heartbeat.

**Not fixed.** No fix was tried.

**Test.** `own_bucket_on_latest_disks_after_start_on_backups` in `crates/node/tests/lifecycle/sole_voters.rs` is expected to fail.
