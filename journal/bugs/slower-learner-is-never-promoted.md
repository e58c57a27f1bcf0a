# The repair of a busy group never finishes if the new replica has a slower disk

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 96 groups, and one stream with 30,000 small appends/s. Node 3 is dead and removed. Node 4 replaces it, and each of its `fdatasync` calls takes 20 ms.

**Expected.** Node 4 becomes a voter. It sustains the rate, and its `/readyz` passes.

**Observed.** The busy group stays under-replicated and moving for as long as the load lasts (60 s tested). The repair finishes under a second after the load stops. `undrain` stalled in the same way with 4 groups and 60,000 appends/s in all.

**Frequency.** 3 of 3; control (3,000 appends/s) 0 of 2; without the delay 0 of 1.

**Cause** (by reading): `crates/raft/src/reconfiguration.rs` promotes a learner only within `MAX_PROMOTION_LAG`, 256 entries, of the commit index. No commit waits for a learner, so its lag is the append rate times its extra delay: here at least 600 entries. Nothing limits the group's writes, or measures the lag in time.

**Fix** (fc814d3b). A learner is also promoted once it holds what was committed two of the leader's heartbeats ago, which is at most a second. See [the design](../catch-up.md#lag-in-time).
`MAX_TRANSFER_LAG` stays a count: a follower beyond it only does not become the leader, and no repair waits for that.

**Test.** `promote_learner_that_lags_by_many_entries_but_little_time` in `crates/replication/tests/scenarios/catch_up.rs` fails without the fix, and so do 6 of 6 seeds of the simulator's `slow-learner`.
With it, the tester's script repaired all groups in 4 s under 30,000 appends/s, in one run.

**Cost.** If a quorum needs the new voter at once, its first commit can wait for a second of entries. A learner that stays more than a second and 256 entries behind is still not promoted.

**Open case.** `promote_learner_that_lags_by_over_a_second` in `catch_up.rs` is expected to fail.
