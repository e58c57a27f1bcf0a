# A copy from after the last publication can reuse offsets

**Status:** fixed for copied files, which [a fingerprint reveals](../copied-directories.md) (e1f546e8). The tests that are called expected failures below now copy files, and pass.
What is called open still applies to snapshots that preserve the fingerprint.

**Found by** [earlier reviews](../directory-check.md#what-no-protocol-can-detect) and the simulator. A model that did not write that argument has checked it here.

**How it shows.** A node's directory is copied, and the node acknowledges further appends. It dies before its next publication, and the copy starts. Either the node is a
sole voter, or the third voter lagged, the second is down, and an operator runs `cluster trust-disk`. The appends are lost, and their offsets get other bytes.

**Proof.** Let Q be the quorum that acknowledged an append at time t, and let the copy be from time s < t. Suppose that nothing which Q sent after s has reached
the bucket or a node that is reachable now. Compare a run in which the node lost power at s, and the append was never sent. Every reachable disk, memory and object is
the same in both runs, so any protocol acts the same in both. In the second run the directory is the latest. A sole voter must then serve after its reboot, and
`cluster trust-disk` exists for exactly that case. So both also happen in the first run.

The supposition can only be excluded if an acknowledgement waits for a witness outside Q. The bucket cannot be that witness, because appends must continue while it
is down. Another node would be a larger quorum, to which the same argument applies.

The earlier argument holds, but it was applied to cases in which something had reached the bucket or the directory:

| Case | Verdict |
|---|---|
| The original was stopped cleanly | Closed (3e21e09): the stop publishes its position |
| An earlier start of the copy saw evidence, and the bucket is now silent | [Closed](restart-forgets-lost-claim.md) |
| Two successors of one clean stop | [Closed](sole-voter-leads-after-lost-claim.md) |
| The node was drained or removed since the copy | [Closed](removed-node-copy-leads.md) from the next publication on |
| A removed replica's tombstone is rolled back, a lagging replica still has the old voter set, and one more disk is lost | Closed (3e21e09) from the next publication on: positions list tombstones, so the replica [votes as lost](outdated-majority-elects-leader.md). Before it, the proof applies |
| The original crashed before its next publication | Open, by the proof |
| A sole voter's copy starts beside its original, and [no peer hears both](duplicate-without-replication-peers.md) | Open, by the proof: the original has sent nothing that the copy can see. The copy stops only if it starts after the original's next publication |
| The original crashed, and a node outside Q heard from it later and still runs | Narrowed (246bb77, 610721a). A node sends its position to its peers every 100 ms, from about a second after it starts voting. `cluster trust-disk` and a starting sole voter ask them. The last 100 ms, and that first second, stay open |
| The copy is from a rejoin, whose generation names its run | Open until the third voter has the entry that confirms the generation. On in-memory nodes, `cluster trust-disk` accepted the copy if that voter stopped 0 or 300 ms after the rejoin, and refused it from 600 ms on. Until then its log is the same as after [an interrupted rejoin](trust-disk-refuses-own-rejoin.md) |
| The old machine of a moved sole voter starts without a reboot while the bucket is silent | [Closed](moved-sole-voter-serves-without-bucket.md) |

The positions cost up to ten small messages a second to each replication peer, and a silent peer delays those two checks by a second. An independent tester (a model) found that a run which was
trusted without the bucket sent none, which 610721a fixes.

**Tests.** `refuse_to_trust_copy_from_finished_rejoin` covers the confirmed generation. `lead_no_group_on_copy_that_lacks_position_known_to_peer`, `refuse_to_trust_copy_that_lacks_position_known_to_peer`,
`lead_no_group_on_copy_of_sole_voter_that_was_trusted_without_bucket`, `refuse_to_trust_copy_from_before_clean_stop` and `elect_no_leader_with_backup_of_removed_replica` fail without their fixes. `refuse_to_trust_copy_from_before_crash` and
`lead_no_group_on_copy_from_after_last_publication` show the open case, and are expected to fail. The simulator's scenario `undetectable-copy` lets a survivor of
`cluster recover` return to such a copy. Only its runs that do so may fail. Its first 40 seeds pass.

**Open case.** `refuse_to_trust_snapshot_from_before_crash` and `lead_no_group_on_snapshot_from_after_last_publication` in `crates/node/tests/lifecycle` are expected to fail.
