# Old machines elected a leader before the bucket's first answer

**Found by** an independent tester (a model), on real processes, as a gap in [d4985a0](old-machines-elect-leader.md).

**How it showed.** Three of five nodes crashed and moved. After a stop of all nodes, their old machines started without a reboot, while the store was down for 8 s or took
1.2 s for each request. Reads lacked an acknowledged append, and another append got its offset, in 5 of 5 runs. With a fast store, 0 of 2 runs showed that.

**Cause.** A replica without a permit campaigned after 2 s if all voters were up. The election ended its directory check, and its node got the permit later.
There was a second path: an old machine that had rebooted asked for a unanimous election, in which the votes of the others counted as intact.

**Fix** (4325479). No verified replica campaigns before the bucket's answer. Its vote is marked as suspected, which counts as lost in a unanimous election.

**Rejected.** A provisional leader that serves only after its check would need its followers, and the disks that it rebuilds, to stay provisional too.

**Cost.** After a crash of all nodes in an outage of the store, which serves nothing anyway, a lost disk is rebuilt only after the outage or `cluster resume`.
[One test](../test-changes.md#disks-that-are-replaced-before-the-bucket-answers) relied on that.

**Tests.** `elect_no_leader_on_old_machines_without_permit` and `elect_no_leader_unanimously_on_old_machines` in
`crates/node/tests/lifecycle/outdated_directories/old_machines.rs` fail without the fix. The tester's script passes with the failed and the slow store.
