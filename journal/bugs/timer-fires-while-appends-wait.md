# TTLs and writer timeouts fired while their streams' appends waited

**Found by** an independent tester (a model).

**How it showed.** On congested links, 4 to 6 of 36 streams with timers of 2 s expired or were closed, although their producers never paused for over 0.2 s.

**Cause.** The [service clock](../service-clock.md) counted the time until a check detected an outage, and the time in which a write waited on a link or
in a router, or was shed there.

**Fix** (f4f1390, c3ba0a5). The clock pauses for 2 s after an outage, which exceeds what it can have counted of it. It stands still while a voter has been
silent for 0.35 to 3 s. Twice a second, routers report the streams whose requests they hold or refuse, and the leader pauses for 4 s if one of those has
a timer that ends within that time. Pausing for every report was rejected, because one busy client would stop all timers. The same load now fires 0 of 36.

The first version had no bound on the silences. Another independent tester (a model) paused one voter again and again, and timeouts of 10 s took over
65 s. Since 1dabf66, silences stop the clock for 3 s in all until a minute has passed without one, which `fire_timer_while_one_voter_is_cut_off_repeatedly` tests.
That bound also covered congested links, where a third independent tester (a model) fired 8 and 9 of 36 timers of 3 s at 50 Mbit/s. Since a3accce, a silence
that a backlog explains stops the clock without a bound, and the same load fires none. `ignore_every_backlog_on_the_link_of_a_voter` tests it.

**Cost.** Timers are up to 4 s later after an outage or a delay, and stand still while a voter's link is congested. A new peer message. A leader still cannot know of a client that does not reach the cluster.

**Tests.** `compensate_for_time_until_outage_is_detected`, `ignore_time_in_which_writes_can_wait_on_the_link_of_a_voter` and
`ignore_time_in_which_a_router_delays_a_request_of_the_stream` in `crates/replication`, and `delays.rs` in `crates/router`, fail without it.

Since be51a33, a report [postpones only its own stream](congested-link-stops-timers.md).
