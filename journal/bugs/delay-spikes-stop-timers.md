# Periodic delay spikes on peer links stop timers

**Found by** an independent tester (a model). Release de4f570 has it too.

**How it shows.** Proxies delayed all peer links by 350 ms in every other half second. In each of three runs, 2 to 8 of 24 writer timeouts of 8 s fired at least 28 s late,
although all other appends succeeded. Another tester limited one node to 50 kbit/s, and saw timers of 4 s fire after 24 s in one run. That was not repeated.

**Cause.** A check that found the quorum silent for 350 ms, or no entry applied for 500 ms, stopped the service clock for 2 s. A group whose checks met the spikes renewed that pause.

**Fix** (e0caf00). Only two failed checks in a row, a silence of 700 ms or a refusal are an outage. After a single slow check, the leader's own count continues, but no
further time is confirmed. The next successful check confirms the time that a quorum had reported at the previous successful one, and a second in a row confirms the rest.
By then the requests of that time have arrived, or their routers' reports. Adding a pause to the clock afterwards was rejected: a timer that started during it would fire early.

On three processes with those proxies, 7 of 24 timeouts of 8 s had not fired after 30 s. With the fix, all fired after 8.3 to 14.3 s in two runs, and none of 24 streams in use with timeouts of 2 s was closed.

**Cost.** The pause after an outage is up to 0.5 s longer, because its first slow check counts one more interval.

**Second fix** (8f57d667). A follower whose heartbeats waited behind a backlog still stopped the clock without a limit. From cluster version 7 on, timers only wait for its
[watermark](../delay-watermarks.md), which shows for how long its reports wait.

**Tests.** `fire_timer_while_all_links_pause_once_a_second`, `fire_timer_neither_early_nor_late_while_commits_stall_once_a_second` and `await_reports_after_a_spike_that_spans_the_deadline`
in `crates/replication/tests/scenarios/timers.rs` fail without the fix. `fire_timer_while_heartbeats_of_one_follower_wait_behind_a_backlog` fails without the second.
