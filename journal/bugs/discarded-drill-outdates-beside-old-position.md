# A discarded drill still outdates an intact disk, and the recovery cuts an acknowledged append

**Status: open.** It needs a drill on the cluster's own bucket, a recently replaced disk, and a second disk loss. The cut operations are exported.

**Found by** the simulator: swarm seed 1117, on a variant of 0e34e6e4 that is not in the history. It was the only failure in 3,000 seeds.

**How it shows.** Node 2 of three has replaced its disk, and the bucket still has a position of the earlier one. A drill publishes a position for node 2, which restarts before it has adopted that.
Then node 1 loses its disk. `cluster claim-bucket` discards the drill, but the groups stay without a leader, and status advises `cluster recover`. The simulated operator did not follow that advice, so the seed failed with
`NoLeader`. With an operator that does, the recovery closed a stream at 323 of 333 acknowledged bytes, although two of three directories were the latest.

**Cause.** At its start, node 2 saves the verdict that a later directory has voted, which is the drill's. A saved verdict does not name its branch. `ReplicaVerdicts::from_evidence` drops saved verdicts only if
*all* lacked positions are discarded. The earlier disk's position is valid, so the verdict stays, although that position's generations outdate no replica. The node cannot delete it either, because it publishes only
after it has rejoined. With one current log of three, the [keep rule](../kept-entries.md) keeps only the known commit. That code is from f29c2fb5, and has not changed since d1f6065f.

**Left to try.**

| Option | Objection |
|---|---|
| Drop the saved verdicts whenever some lacked position is discarded, and derive them again from the valid ones | It also drops the verdict about a real successor whose position is gone, as the present rule does in fewer cases. The [model](../replica-verdicts.md#model-check) must check it |
| Save the branch with each verdict, and drop only those of discarded branches | It is exact, but changes the format of the file `outdated` |

A prototype of the first option cleared `saved_successors` in `compare_positions` if that discards some records and keeps others. The test below then kept the append, and the 148 other lifecycle tests of recoveries,
sole voters and outdated directories passed. It is not applied: a wrongly dropped verdict would let an outdated disk vote, and neither the model nor the simulator has checked it.

The simulated operator should then recover whenever status advises it. Today it does so only for a superseded cluster or a lost claim.

**Test.** `keep_acknowledged_append_after_discarded_drill_beside_position_of_replaced_disk` in `crates/node/tests/lifecycle/forced_recovery/lost_claims.rs` is expected to fail. It puts the old position back itself, whereas
the seed's node restarted before it had deleted it. Without that position, `keep_acknowledged_append_after_discarded_drill` passes, and needs no recovery. Neither ran on real processes.
