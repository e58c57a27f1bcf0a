# A full follower counted on a voter that could acknowledge nothing

**Found by** an independent tester (a model), on real processes at 4bf68e1a.

**How it showed.** Node 2 was at its disk limit, and node 3 returned [with an empty disk](full-follower-counts-on-empty-replica.md) or far behind. The group committed no upload in 90 s, and after a restart of its leader 62 of 72 reads got 503.
It recovered once node 3 was killed.

**Cause.** A full follower drops entries while the other voters form a quorum. Node 3's heartbeat excluded only groups whose local membership had it as an unverified voter. An empty replica has no membership,
and a lagging one is verified. Without a membership, node 3 also refused to use its reserve for the snapshot.

| Option | Verdict |
|---|---|
| The full follower takes entries once the commit index stands still | Not built. It is behind, so it cannot tell a stuck group from an idle one |
| Report every replica without a membership | Not built. A learner would stop the appends of the groups that share its bit, and use the reserve |
| The voter reports a lag, and an empty one takes its role from the cluster map | Chosen. During a move, only the nodes from before it count as voters |

**Fix** (5c6770c7). `Group::is_ineffective_voter` sets the heartbeat's bit. Its layout is unchanged.

**Cost.** While a voter lacks committed entries beside a full one, the appends of the worker's groups that share its bit and need it get 503 too.

**Tests.** `report_empty_voter_but_no_empty_learner_to_full_follower` in `crates/replication/tests/scenarios/memory.rs`, and `serve_reads_with_full_follower_beside_voter_that_waits_for_snapshot` and
`use_reserve_for_snapshot_of_empty_voter_beside_full_follower` in `crates/node/tests/lifecycle/disk_faults.rs`, fail without it. The tester's two scripts passed, in one run each.
