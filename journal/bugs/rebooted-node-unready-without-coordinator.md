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

**Fix** (a5ddf0b6, 170e06f8). Without a coordinator, a node already calls the members about their maps. Once most of them have none that is newer, that confirms its own. If a later map gives it another replica, it is unready until that
one is verified. While it waits, `/readyz` says so. The first fix changed only that message, and the tester's script still failed.

**Test.** `become_ready_on_empty_disk_without_coordinator_once_most_nodes_confirm_the_map` in `crates/node/tests/lifecycle/readiness.rs`.
