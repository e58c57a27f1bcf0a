# Reports of queued renewals paused all timers

**Found by** an independent tester (a model). It was a regression of [6ed9e1e](queued-renewal-lets-tailed-stream-expire.md).

**How it showed.** Beside 35,000 idle tails with `Stream-TTL: 3` on one worker, no TTL or writer timeout of 2 s had fired after 40 s.

**Cause.** Each renewal waited for over 300 ms and was reported. So many reports have no names, and pause whole groups.

**Fix** (dd75fc2). A queued renewal is reported only after a third of its TTL.

**Second fix** (8f57d667). Timers still paused while thousands of renewals waited longer than that, as with 30,000 tails and a TTL of 1 s. From cluster version 9 on, the oldest such renewal is an
[unnamed wait](../delay-watermarks.md#unnamed-waits), and none is reported by name.

**Cost.** All timers are then late by that wait plus 4 s. A worker sends 50,000 renewals a second, so by calculation 100,000 tails make that 6 s.

**Tests.** `report_no_queued_renewal_within_a_third_of_its_ttl` and `pause_no_other_timers_beside_excess_renewals` in `crates/router` fail without their fixes.
