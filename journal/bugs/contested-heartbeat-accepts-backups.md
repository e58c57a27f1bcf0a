# A contested heartbeat made detected backups current

**Found by** an independent tester (a model), on real processes. de4f570 has it too.

**How it showed.** The metadata group's voters are backed up, and restart while the remaining node is paused for 4 s. After further appends and their publication, they start on the backups beside that node.
With one replica, 13 of 24 streams lost an acknowledged append and reused its offset; with three, 7 of 24.

**Cause.** No peer answered the query after the restart, so `build_next_history` started a branch. The paused node kept the backup's session, and later gave its coordinator a permit and `Continuity::Running`.
That coordinator became `contested` and wrote a heartbeat. Its history lacked the branch, so `DirectoryCheck::find_state` took the later positions for those of a discarded copy.

**Fix** (16565f1). Only an uncontested heartbeat discards positions, and beside another copy's heartbeat that takes a claim or a forced recovery. The coordinator on the backup also
[writes no heartbeat](backup-coordinator-supersedes-latest-disk.md).

**Cost.** While a cluster is `contested` by a copy that has published positions, a restarted sole voter or majority can wait for `cluster claim-bucket`.

**Tests.** In `crates/node/tests/lifecycle/outdated_directories/coordinators.rs`, `refuse_backups_of_metadata_voters_beside_running_node` and `lead_no_group_on_backup_in_contested_cluster` fail without the fix.
The tester's script passes with one replica and with three.
