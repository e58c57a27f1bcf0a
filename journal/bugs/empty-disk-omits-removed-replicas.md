# A backup voted in groups that its node's later disk had never held

**Status:** since e1f546e8, [a fingerprint reveals](../copied-directories.md) copied files. The remaining cases below need a snapshot that preserves it.

**Found by** a model that read the code. It was reproduced on in-memory nodes.

**How it showed.** A group left a node while a second voter was down, and the node got an empty disk. Its backup, the lagging voter and a third node's empty disk later elected a leader
with the old membership.

**Cause.** The empty disk had no tombstone of the group, so its position did not list it, and the backup voted as intact. A drained disk listed nothing, which looked like the result of a claim.

**Fix** (f9bdcb9). A disk without replicas publishes an empty object, which counts against every replica. A directory that has none of the published positions, and has rejoined no listed group, also
suspects the replicas that they omit.

**What remains,** by reading. A backup that has rejoined [another group](rejoin-releases-omitted-replicas.md) before the bucket ever answered it, and has restarted since, is taken for the later disk. That still needs a lost disk
and a lagging voter in the old membership.

**Tests.** `elect_no_leader_with_backup_of_node_that_was_drained_and_emptied` and `elect_no_leader_with_backup_of_replica_that_later_disk_never_had` in
`crates/node/tests/lifecycle/outdated_directories.rs` fail without the fix.
