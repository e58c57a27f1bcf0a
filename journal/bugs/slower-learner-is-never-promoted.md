# The repair of a busy group never finishes if the new replica has a slower disk

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 96 groups, and one stream with 30,000 small appends/s. Node 3 is dead and removed. Node 4 replaces it, and each of its `fdatasync` calls takes 20 ms.

**Expected.** Node 4 becomes a voter. It sustains the rate, and its `/readyz` passes.

**Observed.** The busy group stays under-replicated and moving for as long as the load lasts (60 s tested). The repair finishes under a second after the load stops. `undrain` stalled in the same way with 4 groups and 60,000 appends/s in all.

**Frequency.** 3 of 3; control (3,000 appends/s) 0 of 2; without the delay 0 of 1.

**Cause** (by reading): `crates/raft/src/reconfiguration.rs` promotes a learner only within `MAX_PROMOTION_LAG`, 256 entries, of the commit index. No commit waits for a learner, so its lag is the append rate times its extra delay: here at least 600 entries. Nothing limits the group's writes, or measures the lag in time.

**Elsewhere.** A learner in a farther zone, or one with long cycles. `MAX_TRANSFER_LAG` in `crates/replication/src/successor.rs` is also a count of entries.

**Test.** [`slower_learner_is_never_promoted.py`](../../tests/known-bugs/slow/slower_learner_is_never_promoted.py) is expected to fail. The bug showed in its one run at 4966cee3: the group stayed under-replicated for 61 s.
