# Timers fired behind a node that was starting after a clean stop

**Found by** an independent tester (a model), on real processes at 4ba06035.

**How it showed.** 60 clients append once a second through one node, which gets SIGTERM and restarts. If its peer packets are then dropped for 12 to 18 s, all 60 timers of 5 or 10 s fired (3 of 3 runs).
If a failing store kept it at 503 `not_ready` for 5 s, 39 to 60 timers of 2 to 4 s fired. None did after SIGKILL instead of SIGTERM in the first case, or after a restart without a fault.

**Cause.** A [`StopNotice`](../delay-watermarks.md#the-end-of-a-process) counted until the peers heard from the next run. That run accepts requests earlier, and reports no refusal while it starts.

**Fix** (1334e1ff). The notice counts only from a node that is dead, drained, leaving or removed. Any other clean stop holds the timers like a crash: until the next run has answered for 4 s, but for 25 s at most.
With packets dropped for 15 s, 60 of 60 timers fired before the fix and none after it, in one run each. The failing store was not run again.

No rule keeps both the streams and [punctual timers](clean-stop-delays-all-timers.md): a leader gets the same messages from a node that has stopped for good, and from one that has restarted and is cut off.
Accepting no request before the first exchange with the peers would only turn its clients into ones that reach no node, whose timers fire as well.

**Cost.** These are the largest delays of writer timeouts around one node's SIGTERM, on three processes of the dev profile, in one run each.

| The node restarts after | Timeout | Before | After |
|---|---|---|---|
| 1 s | 5 s | 3.0 s | 5.7 s |
| 1 s | 60 s | 3.0 s | 4.9 s |
| 15 s | 60 s | 4.4 s | 18.9 s |

The service clock [does not regain](../delay-watermarks.md#costs-and-limits) the part of a hold beyond 8 s, so in a rolling restart of slow nodes these delays add up.

**Limit.** A node that has been down or starting for 25 s holds no timer, like [one that is cut off](undetectable-stream-use.md). Nor does a drained node between its stop and the first message of its next run.

**Tests.** `await_unheard_run_that_follows_a_clean_stop` and `await_retries_of_the_clients_of_a_starting_node_after_a_clean_stop` in `crates/replication` fail without the fix.
