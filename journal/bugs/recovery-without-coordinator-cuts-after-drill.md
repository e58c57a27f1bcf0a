# After a drill, a recovery beside a dead voter cut an acknowledged append

**Found by** a developer (a model), in a lifecycle test of [a related bug](discarded-drill-outdates-beside-old-position.md).

**How it showed.** A drill ran on the cluster's own bucket. A follower rebooted before it had adopted the drill's position, and the leader's machine died. `cluster recover` on the other two nodes closed
a stream at 8 of 12 acknowledged bytes, although both directories were the latest.

**Cause.** The drill's position outdates the follower until a coordinator announces that the drill is discarded. With one voter dead and one unverified, the metadata group elects none.

| Option | Verdict |
|---|---|
| Ignore a position if some heartbeat in the bucket lacks its branch | Unsafe. The survivors may be the drill's, and the position the original's |
| The same, with the last heartbeat that a survivor has saved | Not built. It is a new rule of trust that no model covers, and the streams would still be closed |
| Refuse, if empty disks in place of the unreachable voters would elect a coordinator | Chosen. No verdict changes, and after the claim the groups elect leaders without a recovery |

**Fix** (ef43982b). The plan fails with 409 `bucket_in_use` if it would cut operations of a group with an outdated original directory, a heartbeat in the bucket lacks the branch of one of that node's positions,
and the metadata group needs only empty disks.

**Cost.** The operator must start a node with the dead one's ID.

**What stays open.** A drill that has replaced the stopped original's heartbeat leaves the same bucket as a later state of the cluster, so the recovery still keeps only the known commits.
So does one whose metadata group has lost a majority, or whose nodes run on copied files.

**Test.** `keep_acknowledged_append_after_drill_beside_dead_voter` in `crates/node/tests/lifecycle/forced_recovery/lost_claims.rs` fails without the fix.
`keep_acknowledged_append_after_drill_that_has_replaced_heartbeat_of_stopped_original` is expected to fail.
