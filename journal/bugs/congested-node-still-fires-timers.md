# Behind a congested node, a few timers still fired in some runs

**Found by** a developer (a model), who repeated an independent tester's script on real processes.

**How it showed.** One of 27 nodes has an uplink of 50 Mbit/s to its peers, which 1,200 clients saturate. Sixty other clients keep appending through that node, to streams with timers of 3 s. At b0c72248, three of
those timers fired in one of nine runs. At 9521f151, two fired in one of eight.

**Cause.** An answer to a [probe](../delay-watermarks.md) vouches for the reports before it, but only on one path. The congested node changed between a direct path and a relay 140 times in one run at 20 Mbit/s. On the new path, its first answer
overtook both the notice of that change and the router's repeated reports, while the earlier ones waited in the old socket. The leader's watermark then passed the whole stall.

The unchanged load fired no timer in four more runs, nor did the clients' event loop stall for over 0.11 s. With three outages of the uplink of 7 s added, two of 200 fired in one of four runs of a build that traced the leaders.
Their leader's watermark advanced by 9.3 s on such an answer, 0.24 s before the notice and 0.27 s before the reports. The original failures had no trace, so their cause is inferred.

The code had a second gap. After a link reset, a router repeated only the streams that were still delayed, and not one whose refused client was about to retry.

**Fix** (00573e2c, d6449cb2). For 400 ms after a change of a relay or a forwarder, a worker sends no answer on that path. A repetition includes the streams whose delay has just ended. With the outages, none of 200 timers then fired in 12 runs.

Making the notice urgent was rejected, and not built: it reaches the shard through one more queue than a direct answer. The trace had an answer 0.07 ms ahead of it.

**Cost.** Timers are up to 0.4 s later after a change of path. A link reset can postpone a recently delayed stream once more, and a router keeps up to 64 KiB more names.

**Limit.** If a relay's own link drops reports, the next answer can still precede their repetition. That was not observed.

**Tests.** `send_no_answer_to_a_delay_probe_ahead_of_the_repeated_reports_on_a_new_path` and `..._on_a_new_route` in `crates/node`, and `repeat_report_of_recent_refusal_after_a_link_reset` in `crates/router`. Each fails without its fix.
