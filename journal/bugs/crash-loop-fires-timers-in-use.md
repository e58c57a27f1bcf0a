# A crash loop fires the timers of streams in use

**Open.** **Found by** an independent tester (a model), on real processes at 4650fd8e and 2ff0a6f6.

**How it shows.** A writer renews streams with a writer timeout of 3 s through one of four nodes, and retries every 0.3 s. That node repeatedly runs for 2.5 s and is down for 6 s. 11 of 12 streams close, 6.6 s after their last
acknowledged append, although timers [must wait for up to 25 s for each stop and start](../../docs/tiering.md#retention). With runs of 7 s, none closes.
At 6e88ba31, before [74e8e7b3](restarted-node-holds-no-timer.md), 6 of 12 closed, one restart later.

**Cause,** by reading. No answer to a probe counts in a run of under 4 s, and a crash loop does not renew `restarted_at`. So the hold ends 25 s after the first restart.

**Fix.** None was tried, for lack of time. Renewing the hold in each run is what [stopped the timers](crash-loop-stops-timers.md) before 74e8e7b3.

**Test.** `await_clients_of_a_crash_loop_with_short_runs` in `crates/replication/tests/scenarios/timers.rs` is expected to fail. It passes with runs of 7 s.
