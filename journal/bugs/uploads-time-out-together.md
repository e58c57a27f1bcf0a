# After an outage, all uploads over a slow link timed out

**Found by** an independent tester (a model), on real processes.

**How it showed.** At 2 MB/s, no upload of a backlog of 90 MB succeeded in 180 s.

**Cause.** 128 PUTs shared the link, while each timeout assumed 128 KiB/s for one. The concurrency never fell.

**Fix** (5c622fc). Each timeout removes a slot, down to four, and each fast answer adds one. Longer timeouts for retries were rejected,
because they would delay the return after a stall.

**Cost.** After a stall, uploads start with four slots.

**Tests.** `drain_backlog_over_link_that_cannot_carry_all_uploads_at_once` in `crates/tiering/tests/tiering/slow_store.rs` fails without the
fix.
