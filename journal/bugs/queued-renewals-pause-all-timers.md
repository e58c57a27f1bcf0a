# Reports of queued renewals paused all timers

**Found by** an independent tester (a model). It was a regression of [6ed9e1e](queued-renewal-lets-tailed-stream-expire.md).

**How it showed.** Beside 35,000 idle tails with `Stream-TTL: 3` on one worker, no TTL or writer timeout of 2 s had fired after 40 s.

**Cause.** Each renewal waited for over 300 ms and was reported. So many reports have no names, and pause whole groups.

**Fix** (dd75fc2). A queued renewal is reported only after a third of its TTL.

**Open.** Timers still pause while thousands of renewals wait longer than that, as the tester showed with 30,000 tails and a TTL of 1 s. A worker sends 50,000 renewals
a second, so by calculation that begins at about 19,000 streams for each second of TTL. Without the reports, tailed streams would expire. No further fix was tried.

**Test.** `report_no_queued_renewal_within_a_third_of_its_ttl` in `crates/router` fails without the fix.
`pause_no_other_timers_beside_excess_renewals` there is expected to fail.
