# A stream expired during its tail, while its renewal was queued

**Found by** an independent tester (a model).

**How it showed.** One worker served 95,000 idle tails with `Stream-TTL: 10`. Beside them, 20 of 20 tailed streams with `Stream-TTL: 1` expired, without a fault.
With an `fsync` of 100 ms, 35,000 tails were enough.

**Cause.** `RefreshQueue` limits the rate and the concurrency of renewals, and only submitted requests were reported as delayed. The mistake was older, but
[4606e64](ttl-shortened-by-crash-during-read.md) made renewals 6.7 times as frequent.

**Fix** (6ed9e1e). A renewal that has waited in the queue for 300 ms, and [a third of its TTL](queued-renewals-pause-all-timers.md), is reported like any delayed request, which pauses its TTL. Both scripts now keep all 20 streams.

**Cost.** While thousands of renewals are delayed, the reports have no names, and pause the TTLs of whole groups. The README lists that. The worker scans its delayed refreshes four times a second.

**Test.** `report_renewals_that_wait_for_the_rate_limit` in `crates/router` fails without the fix.
