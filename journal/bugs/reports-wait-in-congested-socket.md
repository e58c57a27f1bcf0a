# Timers fired while the reports of a congested node waited in its sockets

**Found by** an independent tester (a model).

**How it showed.** Among 27 nodes, one had a saturated uplink of 50 Mbit/s. Of 60 streams with timers of 3 s that were in use through it, 9 to 28 expired or were closed.

**Cause.** A build that logged each report at both ends fired 19 timers. Before each, the leader had received nothing about the stream for 3.0 to 9.1 s, while the router
sent it a report every 0.5 s. The reports then arrived in one burst. So they were sent and acted on correctly, but waited in the socket: 26 connections shared the
uplink, and single ones stalled for seconds. The leader stopped its clock for such a link only if the node was a voter, which in a cluster of one cell it usually is.

**Fix.** [Watermarks](../delay-watermarks.md). Forwarded reports now also overtake the queue of each hop. The tester's script fires no timer in three runs,
nor at 10 Mbit/s with timers of 3 s and of 10 s (one run each).

**Cost.** Two new messages, from cluster version 7 on. Timers are late by the delay of a congested node's reports.

**Tests.** `keep_timer_until_late_report_of_congested_node_arrives`, `fire_unreported_timer_once_congested_node_answers_or_times_out` and
`ignore_answer_that_may_follow_lost_reports` in `crates/replication`. `insert_frame_after_the_message_that_is_partly_sent` and
`let_report_of_delays_overtake_many_small_writes` in `crates/server`.
