# Timers ran while a large append waited in the gateway

**Found by** a developer (a model), by reading. It was not shown on real processes.

**How it showed.** In the gateway's test, an append waited for 3 s, and its leader got no report of the delay.

**Cause.** Only the router [reported delayed requests](timer-fires-while-appends-wait.md). Large appends wait before it, for upload memory and for the scheduler.

**Fix** (d553dab). Both waits, and refusals for lack of upload memory, are reported too. A batch whose body has not arrived was [not at first](refusals-fire-timers.md).

**Tests.** `report_appends_that_wait_for_upload_memory_or_for_the_scheduler` in `crates/gateway/tests/http/deadlines.rs` fails without it.
