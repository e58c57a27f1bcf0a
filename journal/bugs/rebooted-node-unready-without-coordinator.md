# Without a coordinator, a rebooted node stays unready and names a false cause

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 18 nodes in two cells. Two voters of the metadata group are down. A node of the other cell, whose groups are all complete, reboots uncleanly. An empty disk has the same effect.

**Expected.** It becomes ready, or says that it waits for a coordinator.

**Observed.** All six of its replicas are verified, it leads groups, and requests through it succeed. After 30 s, `/readyz` still answers 503 "1 replicas are not verified yet", while `cluster status`
shows no unverified replica. Later restarts with SIGTERM or SIGKILL do not end that state. Each reboot thus takes one more healthy node out of the load balancer until the metadata group
has a quorum.

**Frequency.** 3 of 3 runs. The control, which stops one metadata voter: 0 of 1.

**Cause.** `crates/node/src/report.rs` counts `RejoinProgress::AwaitingCoordinator` as one missing voter, and only a message from a coordinator ends it. The wait is deliberate, because the cached map may be
outdated (`journal/placement.md` § What tests found). The manual omits it, and the message hides it.

**Fix.** `/readyz` says that the node waits for a coordinator, and the manual has that condition. The wait remains: a node that became ready on an outdated map could lack a replica that its groups count on, and a
rolling restart would then stop the next node.

**Test.** `name_missing_coordinator_as_cause_on_empty_disk` in `crates/node/tests/lifecycle/readiness.rs` fails without the fix.
