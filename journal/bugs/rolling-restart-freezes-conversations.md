# A rolling restart at the peak froze conversations for up to a minute

**Found by** a developer (a model), in [one run of 61ca79ea on 48 machines](../time-profile.md#restarts-and-an-overload-in-the-same-run).

**How it showed.** The three zones got SIGTERM in turn, at 400,000 appends/s and 2 million tails with a token each. Deliveries had a p99 of 17 s, and the slowest took 59 s.
Readers got 5.0 million 503s. No write failed, and no byte was wrong.

**Cause.** A stopping node ended all its tails at once, and their tokens queued at the other nodes regardless of their streams' activity. A
[traced reader](../paced-reconnections.md#one-frozen-reader) was refused eight times in 31 s. An ejected node also ended its idle tails, the Rust client left an unready node with all its live
reads, and after a leader change, active streams resubscribed behind idle ones that were only new.

**Fix.** A node [paces its endings](../paced-reconnections.md), active readers first (cafa1c61, 56d11f79), and the other nodes [verify active readers first](../reader-admission.md) (c9d9dd64).
Clients stay on a node that answers (caa0ac56), and wait for a held request (7d0eb3b2). Active streams resubscribe first (a2bb81d0).
On one machine with the peak's load for each node, the p99 fell from 14-17 s to 39-76 ms. A [run at full size](../paced-reconnections.md#a-failure-at-full-size) before 7d0eb3b2 failed,
and a later one on nine machines had a p99 of 317 ms and a slowest delivery of 4.0 s.

**Cost.** A node with many tails takes up to 8 s longer to stop.

**Tests.** `serve_remaining_tails_while_stopping_node_ends_others` in `crates/cli/tests/cluster`, the modules `reconnects` in the tests of `crates/router` and `crates/gateway`, and
`resubscribe_active_stream_before_new_idle_ones_and_beside_their_unfinished_refreshes`. `scripts/benchmark/peak-faults.sh` restarts whole zones again (92ec5c41).
