# The clean stop of a node with slow reads made all timers 25 s late

**Found by** an independent tester (a model), on real processes, in 5 of 5 runs.

**How it showed.** A node served cold reads of 500 ms, and got SIGTERM. Unrelated writer timeouts were up to 25.1 s late.

**Cause.** A report of any slow request marked its node as congested, and the link reset of such a node did not count as its end.

**Fix** (4ba06035). From cluster version 9 on, a node that stops cleanly [sends a `StopNotice`](../delay-watermarks.md#the-end-of-a-process). It has [costs and limits](timers-trust-missing-evidence.md).

**Partly undone** (1334e1ff). The notice of an active member [let timers fire early](timers-fire-behind-starting-node.md). It now counts only from a node that is drained or leaving, and any other stop holds the timers until the restart.

**Tests.** `await_no_run_that_has_announced_its_stop` in `crates/replication`, and `announce_clean_stop_to_each_peer` in `crates/node`.
