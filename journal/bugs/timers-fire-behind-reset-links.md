# Timers fired when a firewall reset a node's links

**Found by** an independent tester (a model), on real processes, in 4 of 4 runs.

**How it showed.** A node's peer traffic was rejected with TCP resets for 10 s. All 60 timers of 5 s fired, although their appends waited in that node.

**Cause.** A link reset counted as the end of the node's process.

**Fix** (4ba06035). Only [a drained node's `StopNotice`, or an answer of the next run,](../delay-watermarks.md#the-end-of-a-process) ends the wait before its 25 s. It has [costs and limits](timers-trust-missing-evidence.md).

**Test.** `await_silent_node_until_the_timeout_despite_a_link_reset` in `crates/replication`.
