# Retention deleted streams whose appends waited in a node

**Found by** an independent tester (a model), on real processes, in every run.

**How it showed.** With `streams.retention=5s`, a node was cut off or paused. All 60 streams were deleted, although their appends had reached it 4 s early.

**Cause.** Only TTLs and writer timeouts started probes, and were postponed by reports.

**Fix** (4ba06035). An expiry by retention [waits for the watermarks and the reports](../delay-watermarks.md#retention). It has [costs and limits](timers-trust-missing-evidence.md).

**Tests.** `hold_retention_for_silent_node_until_the_timeout` and `hold_retention_only_for_delayed_writes_of_the_stream` in `crates/replication`.
