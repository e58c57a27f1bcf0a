# Timers fired on evidence that proved nothing

**Found by** an independent tester (a model), on real processes, as eight bugs.

| How it showed | What the leader concluded |
|---|---|
| [After a node's pause of 7 s](ttl-fires-when-paused-node-resumes.md), up to 116 of 300 streams expired on the appends in its sockets | An answer to a probe covers all but the last 0.6 s, even just after a pause |
| [Up to 50 of 100 expired](timers-fire-behind-paused-answer.md) just after an acknowledgement that a pause had withheld | The same |
| [Beside a starved worker](timers-fire-behind-starved-worker.md), up to 294 of 300 writer timeouts fired | The same, and its own node needs no probe |
| [A firewall reset a node's links](timers-fire-behind-reset-links.md), and 60 of 60 timers fired | A link reset is the end of a process |
| [After a clean stop of a node](clean-stop-delays-all-timers.md) with slow reads, all timers were 25 s late | But not if that node is delayed |
| [A leader restarted](restarted-leader-ignores-cut-off-node.md) while another node was cut off, and 10 of 60 fired | A node that it has never heard has stopped |
| [Retention deleted](retention-ignores-delayed-appends.md) 60 of 60 streams whose appends waited | Only TTLs and writer timeouts need reports |
| [After a node's restart](restart-forgets-retry-after.md), 14 of 20 streams expired before its `Retry-After` | A new run's answer covers the refusals of the previous one |

**Fix** (4ba06035, 9f26d6c8). [The design](../delay-watermarks.md#the-end-of-a-process) has the rules. A pause is an unnamed wait, only a `StopNotice` proves a stop, retention waits for the watermarks, and replicas keep the awaited retries.

**Cost.** After a crash without a restart, timers are up to 25 s late. So are those of a leader that starts while another node is down. A worker's pause of 300 ms makes all timers late by that plus 4 s.
A worker's turn has one more comparison, which was not benchmarked.

**Later fixes.** Replicas also keep the awaited retries of refusals without names (d6449cb2), which `hold_timer_until_the_retry_of_unknown_streams_without_further_reports` in `crates/replication` and
`announce_time_of_retry_of_unknown_streams_once_to_each_replica` in `crates/router` show. That was not run on processes. A [clean stop](timers-fire-behind-starting-node.md) now holds the timers too.

**Limit.** A refusal in the last 100 ms of a process is still forgotten with it. That fires a timer only if its `Retry-After` outlasts the hold of that end, which is 4 s after the next run's first answer, or 25 s.
Up to a crash, the leader gets the same messages with and without that refusal. So a fix must either delay every refusal until a replica has confirmed its report, which an overloaded node cannot afford,
or hold all timers for the longest `Retry-After` after each restart. Neither was built.

**Open case.** It has no test that is expected to fail.
