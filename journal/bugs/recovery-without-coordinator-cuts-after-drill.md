# After a drill, a recovery beside a dead voter cut an acknowledged append

**Found by** a developer (a model), in a lifecycle test of [a related bug](discarded-drill-outdates-beside-old-position.md).

**How it showed.** A drill ran on the cluster's own bucket. A follower rebooted before it had adopted the drill's position, and the leader's machine died. `cluster recover` on the other two nodes closed
a stream at 8 of 12 acknowledged bytes, although both directories were the latest.

**Cause.** The drill's position outdates the follower until a coordinator announces that the drill is discarded. With one voter dead and one unverified, the metadata group elects none.

| Option | Verdict |
|---|---|
| Ignore a position if some heartbeat in the bucket lacks its branch | Unsafe. The survivors may be the drill's, and the position the original's |
| The same, with the last heartbeat that a survivor has saved | Built later, and dropped. See below |
| Refuse, if empty disks in place of the unreachable voters would elect a coordinator | Chosen. No verdict changes, and after the claim the groups elect leaders without a recovery |

**Fix** (ef43982b). The plan fails with 409 `bucket_in_use` if it would cut operations of a group with an outdated original directory, a heartbeat in the bucket lacks the branch of one of that node's positions,
and the metadata group needs only empty disks.

**Cost.** The operator must start a node with the dead one's ID.

**What stays open.** A drill that has replaced the stopped original's heartbeat leaves the same bucket as a later state of the cluster, so the recovery still keeps only the known commits.
So does one whose metadata group has lost a majority, or whose nodes run on copied files.

**Proof, for a replaced heartbeat.** The survivors F and G lack positions of another branch, and only F has the entry X, without knowing of its commit. In one history, that branch is a drill, and the dead leader has acknowledged X.
In the other, the cluster has moved to the snapshots for good, before X. Its new leader has served other bytes at that offset, X was never acknowledged, and the old machines of F and G return. The disks and the bucket are equal.
The first must keep X, and the second must cut it. The command cuts and exports it.

**A failed attempt.** Without a coordinator, a node used its own last saved heartbeat to discard branches. The expected failure stayed, because the drill deletes that heartbeat. No other of 252 tests of recoveries and ownership changed,
and none of them had a drill beside a lost majority of the metadata group. By reading it is also unsafe there: a real successor's branch is absent from that heartbeat too, until the successor deletes it.

**A second failed attempt,** for a lost majority of the metadata group. On seven in-memory nodes, a drill ran beside the original, and then three nodes died. The recovery cut a stream at 8 of 12 acknowledged bytes, and nothing without the drill.
In the attempt, the command recovered only the metadata group and then failed, so that a coordinator could ask for `cluster claim-bucket` before a second run. The cut stayed: the new coordinator reported itself as the owner, not as contested.
A recovery can lose the cluster's own heartbeats, so `build_next_history` adopts the branches of all unknown heartbeats of earlier epochs, and with them the drill's positions. The extra run also broke two other tests of recoveries.
Left to try: an option with which the operator names the discarded copy to `cluster recover`. This case has no proof.

**Test.** `keep_acknowledged_append_after_drill_beside_dead_voter` in `crates/node/tests/lifecycle/forced_recovery/lost_claims.rs` fails without the fix.
`keep_acknowledged_append_after_drill_that_has_replaced_heartbeat_of_stopped_original` is expected to fail.
So is `keep_acknowledged_append_after_drill_without_majority_of_metadata_group` in `disputed_positions.rs`.
