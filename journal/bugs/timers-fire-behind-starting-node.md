# Timers fire behind a node that is starting after a clean stop

**Status: open.** No fix was built. It is no regression.

**Found by** an independent tester (a model), on real processes at 4ba06035.

**How it shows.** 60 clients append once a second through one node, which gets SIGTERM and restarts. If its peer packets are then dropped for 12 to 18 s, all 60 timers of 5 or 10 s fire (3 of 3 runs).
If a failing store keeps it at 503 `not_ready` for 5 s, 39 to 60 timers of 2 to 4 s fire. None does after SIGKILL instead of SIGTERM in the first case, or after a restart without a fault.

**Cause.** A [`StopNotice`](../delay-watermarks.md#the-end-of-a-process) counts until the peers hear from the next run. That run accepts requests earlier, and reports no refusal while it starts.

**Left to try.** Accept no stream request before the first exchange with the peers.

**Workaround.** Send requests only to nodes whose `/readyz` passes.

**Test.** `await_unheard_run_that_follows_a_clean_stop` in `crates/replication` is expected to fail.
