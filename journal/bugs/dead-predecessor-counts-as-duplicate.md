# A node took its dead predecessor for a duplicate, and never started again

**Found by** an independent tester (a model), on real processes, in 6 of 40 attempts.

**Cause.** Behind a congested link, the kernel kept sending a killed process's heartbeats for more than the 4 s after which a start writes `DUPLICATE`.

**Fix** (50be295). If the only other run is the last one in this node's freshness marker, whose lock is free, the start waits up to 120 s for its heartbeats to end. It does not
skip the check, because a cloned machine has the marker too.

**Cost.** Such a clone is refused after 120 s instead of 4 s.

**Test.** `wait_for_late_heartbeats_of_predecessor_on_the_same_machine` in `crates/node/tests/lifecycle/identity.rs` fails without the fix. The tester's script passed 12 attempts, which
alone proves little.
