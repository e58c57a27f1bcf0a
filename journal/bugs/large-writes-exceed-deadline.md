# Large writes got no answer for 40-60 s without a quorum

**Found by** an independent tester (a model).

**How it showed.** Of 80 concurrent appends of 1 MiB, 53 took over 30 s. Appends of 8 MiB took up to 61 s.

**Cause.** The router's 20 s began only after the waits for upload memory and for the scheduler, which had no limit.

**Fix** (2be3ed4). A request has one deadline of 27 s, which the router also observes. An upload waits 15 s at most, and a write leaves all queues
within 20 s. The slowest answers in the same runs took 27.6 and 21 s.

**Cost.** A burst of large writes that needs more than 15-20 s now gets some 503s.

**Tests.** `refuse_queued_large_writes_in_time_without_a_leader` in `crates/gateway/tests/http/deadlines.rs` fails without it.
