# A crash loop with runs of just over 4 s stops timers

**Open.** **Found by** an independent tester (a model), on real processes at 2ff0a6f6 and ed7b4c5e.

**How it shows.** One of four nodes repeatedly runs for 4.0-4.3 s and is down for 2 s. After 75 s, 1 to 4 of 24 writer timeouts of 5 s have not fired (4 of 4 runs), although timers
[wait for 25 s at most for each stop and start](../../docs/tiering.md#retention). In the run that was examined, only groups whose leadership kept changing were affected.
Runs of 4.6, 6 and 9 s pass, and so does release 0.3 with runs of 4.15 s.

**Cause,** by reading. One answer to a probe counts in each run, so `is_crash_loop` is false, and [74e8e7b3](restarted-node-holds-no-timer.md) does not apply.

**Fix.** None was tried, for lack of time.

**Test.** `fire_timer_beside_a_crashing_leader_whose_runs_just_exceed_the_restart_grace_period` in `crates/replication/tests/scenarios/timers.rs` is expected to fail. The node gets the leadership
100 ms before each crash, and a timer of 5 s outlasts 50 runs of 4.1 s. With runs of 3.5 or 4.6 s, it fires.
