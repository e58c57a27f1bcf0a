# A node that could send but not receive stopped all timers

**Found by** an independent tester (a model), on real processes. It was a regression of 708eaec0, and in no release.

**How it showed.** A firewall dropped the packets to one node's peer port, and a client kept retrying appends through that node. No TTL or writer timeout of any stream fired for 150 s.

**Cause.** Each of the node's reports extended its [probing](../delay-watermarks.md), but no probe reached it. Its watermark never advanced, and a lag of 8 s stops the service clock.

**Fix.** A node that has answered no probe of the last 25 s counts as cut off, like a crashed one, until it answers again. Its reports still postpone the streams that they name.
Ending the probing instead would not help, because the next report would start it again.

**Test.** `fire_timer_beside_node_that_reports_but_receives_no_probe` in `crates/replication/tests/scenarios/timers.rs` fails without the fix.
