# Each new coordinator restarted the repair timeout

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of six nodes lost power, and the coordinator was restarted about every 10 s. With a `cluster.repair_timeout` of 15 s, there was no repair after 51 s.
The triples' wait for a departed node started again in the same way.

**Cause.** A new planner had no observations, so it counted from its election.

**Fix.** The previous coordinator's [timers are handed over](../planner-timers.md), from cluster version 10.

**Tests.** `declare_node_dead_while_coordinators_restart` in `crates/node/tests/lifecycle/repair_timeout.rs` fails without the fix. The other tests there, and those in
`crates/placement/tests/planner/timers.rs`, cover the wait of triples, and check that no node is dead early after a pause, a partition or a full stop.
