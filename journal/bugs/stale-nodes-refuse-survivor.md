# After a rollback of the bucket, stale nodes made the survivor of a recovery exit

**Status: open.** Only the message has changed.

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs. The [refusal of a drill's directory](drill-directory-erases-majority.md) introduced it.

**How it showed.** One node survived a recovery and acknowledged 12 streams. The bucket then returned to before the recovery, and all three nodes started. The survivor exited and advised an empty directory, while the
others answered 404 for those streams. The earlier build served them.

**Cause.** Neither the bucket nor a running peer has the recovery's ID, exactly as for a directory from the test of a backup. The message named only that case.

**Workaround,** which the message names since 3463f656. Keep the directory. Stop the other nodes, start the survivor, and run `cluster resume`. The tester ran that once, and all streams returned.

**Why the refusal stays.** Without it, one directory from a test erases a healthy majority without any command. With it, no data is destroyed, but the stale nodes answer wrongly until an operator acts, as they
did before whenever the survivor was down.

**Test.** None beyond `refuse_directory_of_drill_beside_original_majority`, whose state no node can tell from this one.
