# The upgrade from release 0.1 added one node's earlier downtime to timers

**Found by** an independent tester (a model), on real processes, in the fix for [the stop of that upgrade](upgrade-stop-fires-timers.md).

**How it showed.** One node of release 0.1 stopped 39 s before the other two. After the upgrade, 13 of 96 streams with a TTL of 50 s were removed only after 96 s.

**Cause.** A group's first service clock started at its first leader's own stop time. A node that stopped early still has the whole log of an idle group, and can win its election.

**Fix.** Heartbeats report the stop time, and the leader takes the latest time until which a quorum of the voters ran. A voter without a report counts as the earliest, which can only delay timers.
If no quorum has a stop time, the leader takes its own. In the tester's script, the last stream was then removed after 57 s, as when all nodes stop together.

**Cost.** One byte in each heartbeat, and six more from a node that has run release 0.1. Older nodes ignore the field.

**Test.** `start_first_service_clock_at_the_stop_of_a_quorum` in `crates/replication`.
