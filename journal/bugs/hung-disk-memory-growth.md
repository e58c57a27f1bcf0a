# A follower with a hung disk grew by 1 MiB/s

**Found by** an independent tester (a model).

**How it showed.** It went from 105 to 334 MiB in 210 s, with a budget of 256 MiB.

**Cause.** Every append left a response that waited for the WAL.

**Fix** (bb8bd86). Messages are dropped while 32,768 actions wait. The same node now grows from 95 to 102 MiB in 360 s.

**Tests.** `bound_responses_that_wait_for_a_hung_wal` in `crates/replication/tests/scenarios/memory.rs` fails without it.
