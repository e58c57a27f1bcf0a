# A leader whose clock ran fast fired timers early

**Found by** an independent tester (a model).

**How it showed.** With one node's clock at 1.5 times the true rate, timers of 40 s fired within 34 s in the groups that it led.

**Cause.** The service clock trusted the rate of the leader's monotonic clock.

**Fix** (c3ba0a5). The clock skips an interval whenever it has advanced 250 ms further than the quorum's wall time. A timer on such a leader can still be
early by that margin and the error of one interval. Without a margin, the jitter of heartbeats would slow every clock.

**Cost.** A backward step of the quorum's wall time delays timers by about a second.

**Tests.** `count_no_more_time_than_the_quorum_when_the_clock_of_the_leader_runs_fast` in `crates/replication` fails without it.
