# A leader whose clock ran fast fired timers early

**Found by** an independent tester (a model).

**How it showed.** With one node's clock at 1.5 times the true rate, timers of 40 s fired within 34 s in the groups that it led.

**Cause.** The service clock trusted the rate of the leader's monotonic clock.

**First fix** (c3ba0a5). The clock skipped an interval whenever it had advanced 250 ms further than the quorum's wall time. A timer could still be
early by that margin and the error of one interval, up to a second. Without a margin, the jitter of heartbeats would slow every clock.

**Fix** (be51a33). One time cannot both start and end a timer safely, so an entry has two. A timer starts on the leader's own count. It fires on the part
of that count which the last heartbeats of a quorum confirm, without extrapolation. Each follower's clock has its own offset, so a dead follower confirms nothing.
The script fires 0 of 40 timers.

**Cost.** Timers are later by the age of a heartbeat and 40 ms. An entry grows by a byte or two.

**Third fix** (2729edd). A follower's clock was anchored at a heartbeat of unknown delay. When that delay ended, a fast leader fired timers early by it. Heartbeats now
echo the receiver's uptime, and the anchor is an upper bound from that round trip. The leader also advanced its followers' reports on its own clock, and so applied
`Stream-Expires-At` early. An entry's wall time now stays at what a quorum has reported. Heartbeats have two more fields, and both kinds of expiry wait for delayed heartbeats.

On three processes, one ran at 1.25 times the true rate and another was dead. Without the changes to the leader's clocks, 28 of 36 streams expired before their `Stream-Expires-At`, by up to 4.0 s
of 20 s. With them none did, and none was over 0.14 s late. Delayed heartbeats fired no timer early on processes, with or without the fix, at delays of 140, 200 and 300 ms
on all links. So only the scenario test shows that part.

**Tests.** `count_no_more_time_than_the_quorum_when_the_clock_of_the_leader_runs_fast` and `fire_no_timer_early_at_any_rate_and_start_of_a_fast_clock` in
`crates/replication`. The second allows no error at three rates and eight starts of the fault, and fails if timers fire on the leader's own count.
The third fix has `fire_no_timer_early_when_delay_of_heartbeats_to_fast_leader_ends` and `expire_at_absolute_time_despite_fast_leader_and_dead_follower`, which fail without it.
