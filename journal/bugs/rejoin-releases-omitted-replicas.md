# A backup's rejoin in one group let its replicas of other groups vote

**Found by** a developer (a model), by reading [an earlier fix](empty-disk-omits-removed-replicas.md). It was reproduced on in-memory nodes.

**How it showed.** A group left node 4, which later ran on an empty disk, and then on a backup from before that move. The backup rejoined one of its node's current groups. Its old replica then elected a leader
with a lagging voter and an empty disk, while the group's current voters were down.

**Cause.** `add_omitted_replicas` took any generation above a published one as proof that this directory is the later one, and read the generations again in each check.

**Fix** (b260f6d). It uses the generations from the start of the run, and takes no directory for the later one that an earlier run has left outdated.

**Cost.** A rebuilt directory that restarts twice before its first publication can vote as lost in the groups that it has gained, until it has rejoined them.

**Test.** `elect_no_leader_with_omitted_replica_after_rejoin_of_another` in `crates/node/tests/lifecycle/outdated_directories.rs` fails without the fix.
