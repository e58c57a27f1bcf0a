# Timers fired while a node refused batches or reads

**Found by** an independent tester (a model).

**How it showed.** All 80, 300 or 1,000 streams of a client were deleted or closed while its batches were refused, or waited for upload memory. A stream expired while its
reader got 503 at the limit of live reads.

**Cause.** Each queue of the gateway had to report its own delays, and only those of single appends did.

**Fix** (be51a33, 9db0a43). The gateway reports each request that would restart a timer in one place, while it runs for over 300 ms and when it gets a 5xx status. The router reports
each failure. A batch without its body counts for every stream that its token may write. The four scripts fire no timer.

**Cost.** Such a batch [stops all timers](unnamed-delays-stop-timers.md), unless its token names single streams.

**Tests.** `report_appends_that_wait_for_upload_memory_or_for_the_scheduler` and `limit_connections_and_tails` in `crates/gateway`, and
`report_read_that_its_leader_refuses` in `crates/router`, fail without it.
