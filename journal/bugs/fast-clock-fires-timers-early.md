# A leader whose clock ran fast fired timers early

**Found by** an independent tester (a model).

**How it showed.** With one node's clock at 1.5 times the true rate, timers of 40 s fired within 34 s in the groups that it led.

**Cause.** The service clock trusted the rate of the leader's monotonic clock.

**First fix** (c3ba0a5). The clock skipped an interval whenever it had advanced 250 ms further than the quorum's wall time. A timer could still be
early by that margin and the error of one interval, up to a second. Without a margin, the jitter of heartbeats would slow every clock.

**Fix** (be51a33). One time cannot both start and end a timer safely, so an entry has two. A timer starts on the leader's own count. It fires on the part
of that count which the last heartbeats of a quorum confirm, without extrapolation. Each follower's clock has its own offset, so a dead follower confirms nothing.
The script fires 0 of 40 timers.

**Cost.** Timers are later by the age of a heartbeat and 40 ms. An entry grows by a byte or two. A backward step of the followers' clocks delays timers by up to 1.5 s.

**Limit,** by reasoning. A clock is compared with heartbeats whose delay is unknown. A fast leader whose heartbeats are also delayed by over 40 ms when a timer
starts, and not when it ends, can be early by that difference. Excluding it needs a round trip for each comparison.

**Tests.** `count_no_more_time_than_the_quorum_when_the_clock_of_the_leader_runs_fast` and `fire_no_timer_early_at_any_rate_and_start_of_a_fast_clock` in
`crates/replication`. The second allows no error at three rates and eight starts of the fault, and fails if timers fire on the leader's own count.
