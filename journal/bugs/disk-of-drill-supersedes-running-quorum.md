# One disk that had run in a drill made the running quorum lost

**Found by** an independent tester (a model), on real processes at 170e06f8 and in release 0.3. **It is only partly fixed.**

**How it showed.** Snapshots of three nodes were booted in an isolated network for 10 s. Later, node 2 of the original started on its volume of that drill, beside two healthy voters.
No group answered any more. The status advised `cluster recover`, which chose node 2 and cut every append since the snapshot.

**Cause.** The drill's unanimous election raised the term, and confirmed new generations of all three nodes. Raft assumes one history, so that log won the pre-vote, and `check_generation`
made both verified voters `Lost`.

| Option | Verdict |
|---|---|
| An unverified candidate sends no `Superseded`, or a verified voter ignores it | Rejected by reading. Node 2 would still skip the original's entries below its own commit index, and rejoin with a forked state. That message also stops two old machines of moved nodes |
| An outdated directory does not campaign | Rejected by reading. The drill's generations are higher than the published ones, so the directory looks like one that has rejoined |
| Erase the forked replica | Rejected. The proof does not say which history is the original |
| Refuse to start on a proof of the fork | Chosen. It changes no vote, and destroys nothing |

**Fix** (ebb400ce). A starting node asks its peers and seeds for the term and generation of their verified replicas, and for each leader's membership and generations. A leader that a quorum still
follows has every generation that was confirmed before. So the node stops, before it sends a Raft message, if its own log has confirmed a later one in the same epoch.

**Cost.** One more control request to each peer and seed at a start, beside the query for a duplicate ID and with the same limit of 300 ms. Older releases answer it with an error, and prove nothing.
A current node that restarts beside a quorum of undetected copies now stops, where it used to supersede them.

The refusal is [saved](restart-loop-defeats-fork-refusal.md), and needs [a committed generation](interrupted-election-counts-as-fork.md).

**Second fix** (7411122d). It needs no running peer. A node saves the branch of the last confirmed heartbeat in `last-branch`. If the store's address has changed since its last run, it waits while no heartbeat
in the bucket continues that branch. A drill with its own bucket normally has another address, and the original never continues the drill's branch. That costs one small file, and a GET for each heartbeat after a change of the address.
An original that a copy has displaced in the bucket waits too if its address changes, until an operator removes the file.

**A failed attempt.** The same check at every start also held the disk at an unchanged address. But a bucket that is rolled back lacks the branch too, so no node started to report or accept that:
`answer_nothing_after_restart_on_rolled_back_bucket`, `upload_to_rolled_back_bucket_after_operator_accepts_loss` and `report_outdated_copy_of_bucket_until_its_objects_are_copied` failed. It would also delay each start in an outage
of the store, and then prove nothing. Exempting buckets with an earlier heartbeat was not tried. A drill's heartbeats can be ahead of the original's, so that would leave part of the case open.

**What stays open.** Both fixes miss a drill that had the same store address, ran release 0.3, or ended before its first confirmed heartbeat, if:
- The node starts while the other voters are down, have no leader, or do not answer in time. `refuse_disk_of_drill_that_starts_before_its_peers` is expected to fail. An ID of the history in each connection was not tried.
- By reading, there is no proof if the original has since started generations that are at least as high for every node in every group of that disk, as after a reboot of each machine.

The second fix had two gaps, which are fixed: the held disk [spread the drill's addresses](held-disk-spreads-addresses.md), and [a slow store skipped the check](slow-store-admits-drill-disk.md).

**Tests.** `hold_disk_of_drill_on_other_store_address_that_starts_before_its_peers` fails without the second fix. In one run each on real processes, the disk rejoined with a diverged replica before it, and waited after it.
`refuse_disk_of_drill_beside_running_quorum` in `crates/node/tests/lifecycle/ownership/forks.rs` fails without the fix. The randomized Raft tests now assert after every step that no disk of
a single history counts as forked, with duplicates, rollbacks and membership changes (4,800 schedules). The exhaustive models do not have that property. The tester's script passes, with the drill on either bucket.
