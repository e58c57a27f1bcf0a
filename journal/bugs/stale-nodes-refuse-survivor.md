# After a rollback of the bucket, stale nodes made the survivor of a recovery exit

**Status: open,** with a proof that no rule serves both cases.

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs. The [refusal of a drill's directory](drill-directory-erases-majority.md) introduced it.

**How it showed.** One node survived a recovery and acknowledged 12 streams. The bucket then returned to before the recovery, and all three nodes started. The survivor exited and advised an empty directory, while the
others answered 404 for those streams. The earlier build served them.

**Cause.** Neither the bucket nor a running peer has the recovery's ID, exactly as for a directory from the test of a backup. The message named only that case.

**Workaround,** which the message names since 3463f656. Keep the directory. Stop the other nodes, start the survivor, and run `cluster resume`. The tester ran that once, and all streams returned.

**Why the refusal stays.** Without it, one directory from a test erases a healthy majority without any command. With it, no data is destroyed, but the stale nodes answer wrongly until an operator acts, as they
did before whenever the survivor was down.

**Proof.** Stop a cluster, and copy its bucket. Node 1 runs `cluster recover` and acknowledges streams. Then the earlier bucket is used again, nodes 2 and 3 start, and so does node 1. In one history that recovery was real,
and the bucket was rolled back. In the other it was a drill on a snapshot of node 1, with the copy of the bucket. All disks, messages and objects are equal, and only the operator knows which clients were real.
The first needs the logs of node 1, and the second those of nodes 2 and 3, which may have acknowledged appends before node 1 starts. Stopping both sides would let one misplaced disk stop a healthy cluster, and would not undo their earlier answers.

Narrower refusals do not separate the two. The original has no leader and no permit after a power loss, like stale nodes. A survivor can run on copied files, and a drill on an undetected snapshot.

**Tests.** In `crates/node/tests/lifecycle/forced_recovery/drill_directories.rs`, `keep_streams_of_survivor_beside_stale_nodes_after_rollback_of_bucket` is expected to fail, and
`resume_survivor_that_stale_nodes_have_refused` covers the workaround. `refuse_directory_of_drill_beside_original_majority` is the other history.
