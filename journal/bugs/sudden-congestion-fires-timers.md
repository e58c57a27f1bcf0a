# Timers fired at the start of a sudden congestion

**Found by** an independent tester (a model), on real processes under load.

**How it showed.** One node's traffic to its peers dropped to 0.4-1.6 Mbit/s, while its link to clients stayed fast. Renewals of timers of 2-4 s reached that node at least 0.45 s before their deadline,
and got 404 or 409 after 4-14 s. That happened to 10 renewals with [split roles](../worker-roles.md), to 2 with symmetric workers, and to 18 at d1f6065f.

**Cause.** A leader probed only nodes that had shown congestion, and the first sign waited in the same sockets as the renewals. The node was not silent either, because older bytes and heartbeats kept arriving.

**Fix** (8f57d667). A shard with a short timer [probes all members](../delay-watermarks.md), and confirms no time while an answer is overdue. Routers check for delayed requests every 100 ms instead of 250.

Four processes with split roles had 200 timers of 3 s, renewed 0.45 s early through a node whose uplink had just dropped to 0.4-1.6 Mbit/s. 54 fired at cfbf1cb4, and none with the fix, in one run each.

**Cost.** Up to 200 probes a second for each shard with a TTL or a writer timeout, each answered by all workers of its node. After a node's pause, partition or power loss, timers are up to 25 s late instead of 3 s.

**Tests.** `keep_timer_until_first_report_of_suddenly_congested_node_arrives`, `await_silent_node_until_the_timeout_unless_its_process_has_ended` and `await_node_that_sends_again_after_a_link_reset`
in `crates/replication` fail without the fix.
