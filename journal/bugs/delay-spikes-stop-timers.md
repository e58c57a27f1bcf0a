# Periodic delay spikes on peer links stop timers

**Found by** an independent tester (a model). **Open.** Release de4f570 has it too.

**How it shows.** Proxies delayed all peer links by 350 ms in every other half second. In each of three runs, 2 to 8 of 24 writer timeouts of 8 s fired at least 28 s late,
although all other appends succeeded. Another tester limited one node to 50 kbit/s, and saw timers of 4 s fire after 24 s in one run. That was not repeated.

**Cause,** by reading. A check that finds the quorum silent for 350 ms stops the service clock for 2 s, and a group whose checks meet the spikes renews that pause.
A follower whose heartbeats wait behind a backlog stops the clock too. Unlike the pause for one silent voter, neither has a limit.

**Not tried.** The leader cannot tell a spike from the start of an outage, or know which requests wait on a silent link. A limit would let timers close or delete
streams whose appends are waiting. Counting a pause afterwards, once no request turns out to have waited, could be safe.

**Test.** `fire_timer_while_all_links_pause_once_a_second` in `crates/replication/tests/scenarios/timers.rs` is expected to fail. It covers the spikes, not the backlog.
