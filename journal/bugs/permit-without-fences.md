# Old voters got a permit from nodes that did not know the recovery

**Found by** an independent tester (a model), who saw the first case once on real processes and read the second in the code. Both were reproduced on in-memory nodes.

**How it showed.** During an outage of the store, old voters returned after `cluster recover` and kept their quorum, so they acknowledged appends to closed streams:

- after `cluster resume`, if the survivor had restarted;
- beside a running node that had been paused during the recovery.

**Cause.** A permit carries the recoveries that its sender has in memory. A restart emptied that, and a node with a coordinator never read the record again.

**Fix** (4562f4c). A starting node takes the epochs of its own replicas for recoveries, and `cluster resume` collects those of all reachable nodes. A node also reads the record
after a pause, and after a time without a coordinator, until that succeeds.

**Cost.** One more read of the record for each node after a change of the coordinator. Without the bucket, a survivor or an informed peer, old voters still
[cannot know](undetectable-copies.md).

**Tests.** `fence_old_voters_before_resume_beside_survivor` and `fence_old_voters_through_permit_of_node_that_missed_recovery` in
`crates/node/tests/lifecycle/forced_recovery/evidence.rs` fail without the fix.
