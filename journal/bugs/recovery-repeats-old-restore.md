# A recovery of a restored cluster ran the old restore again

**Found by** an independent tester (a model), on real processes.

**How it showed.** A group without a survivor copied its source again. If that was deleted, 2 of 24 groups never served; otherwise 8 deleted
streams returned. A survivor that had stopped during the restore left its groups unavailable too.

**Cause.** Only the group's replicated header says that its restore has finished.

**Fix** (d012c53, c1affe3). An emptied group finishes its restore at once if the heartbeat shows that it has served. The first version
assumed that after any recovery of the metadata group, and a second tester showed that it then dropped the streams of an unfinished restore.
The new lineage now takes the groups that have served from the discarded heartbeats. The plan refuses a survivor with an unfinished restore
whose source is deleted.

**Cost.** A group that served only after the last heartbeat is restored again.

**Tests.** `start_group_of_restored_cluster_empty_without_survivor` in `crates/node/tests/lifecycle/restore/recoveries.rs` fails before
d012c53. `continue_restore_of_emptied_groups_after_recovery_of_metadata_group` and
`refuse_recovery_from_survivor_whose_restore_has_lost_its_source` fail on it.
The script for the last case still reports its bug, because it requires service. The command now refuses, and the advised restore succeeds.
