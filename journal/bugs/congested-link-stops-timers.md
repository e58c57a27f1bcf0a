# One congested link stops the timers of its groups

**Found by** an independent tester (a model).

**How it showed.** Clients uploaded through a node with an uplink of 10 Mbit/s. Writer timeouts of 10 s had not fired after 60 s, while appends through the other nodes took 30 ms.

**Cause.** Since a3accce, the service clock stands still during every backlog on a voter's link, because writes [can be waiting there](timer-fires-while-appends-wait.md).
The bounded pause before it deleted streams in use, which is worse.

Reports of delayed requests stopped the whole group's clock too, for as long as they kept arriving.

**Fix** (be51a33, e850d40). Routers also report unanswered requests. Heartbeats and reports [overtake large messages](large-append-deposes-leaders.md), so a congested
voter is no longer silent. A report commits a command that keeps only its own stream's timers 4 to 5 s away. The script's timers close after 11 to 16 s in five runs.

**Cost.** A log entry for each reported stream that is about to time out, or whose row is not cached, up to 500 a second for each worker. Beyond that, and for
[streams without a name](unnamed-delays-stop-timers.md), the clock still stops. The fix caused [two regressions](delay-reports-starve-link.md).

**Tests.** `fire_timer_while_the_link_of_one_follower_stays_congested` and `fire_timer_while_another_stream_of_its_group_is_delayed_indefinitely` in
`crates/replication`, and `let_report_of_delays_overtake_many_small_writes` in `crates/server`, fail without it.
