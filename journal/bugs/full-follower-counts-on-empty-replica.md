# A full follower counted on a voter with an empty disk

**Found by** an independent tester (a model), on real processes at 4bf68e1a.

**How it showed.** In a store outage, one stream filled node 2 to its limit. Node 3 then started with an empty disk, and the store returned. 90 s later nothing was uploaded, and the group's appends got 504. Killing node 3 ended that.

**Cause.** Node 3's heartbeat excluded only groups whose local membership had it as an unverified voter, and an empty replica has no membership. So node 2 kept dropping entries, and node 3 refused to use its reserve for the snapshot.

**Fix** (5c6770c7). An empty replica takes its role from the cluster map. The [same bug beside a lagging voter](full-follower-counts-on-lagging-voter.md) has the options and the cost.

**Tests.** `report_empty_voter_but_no_empty_learner_to_full_follower` in `crates/replication/tests/scenarios/memory.rs` and `use_reserve_for_snapshot_of_empty_voter_beside_full_follower` in
`crates/node/tests/lifecycle/disk_faults.rs` fail without it.
