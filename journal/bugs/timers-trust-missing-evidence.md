# Timers fired on evidence that proved nothing

**Found by** an independent tester (a model), on real processes, as eight bugs.

| How it showed | What the leader concluded |
|---|---|
| After a node's pause of 7 s, up to 116 of 300 streams expired on the appends in its sockets | An answer to a probe covers all but the last 0.6 s, even just after a pause |
| Up to 50 of 100 expired just after an acknowledgement that a pause had withheld | The same |
| Beside a starved worker, up to 294 of 300 writer timeouts fired | The same, and its own node needs no probe |
| A firewall reset a node's links, and 60 of 60 timers fired | A link reset is the end of a process |
| After a clean stop of a node with slow reads, all timers were 25 s late | But not if that node is delayed |
| A leader restarted while another node was cut off, and 10 of 60 fired | A node that it has never heard has stopped |
| Retention deleted 60 of 60 streams whose appends waited | Only TTLs and writer timeouts need reports |
| After a node's restart, 14 of 20 streams expired before its `Retry-After` | A new run's answer covers the refusals of the previous one |

**Fix** (4ba06035). [The design](../delay-watermarks.md#the-end-of-a-process) has the rules. A pause is an unnamed wait, only a `StopNotice` proves a stop, retention waits for the watermarks, and replicas keep the awaited retries.

**Cost.** After a crash without a restart, timers are up to 25 s late. So are those of a leader that starts while another node is down. A worker's pause of 300 ms makes all timers late by that plus 4 s.
A worker's turn has one more comparison, which was not benchmarked.

**Limits.** A refusal in the last 100 ms of a process, or one without names, is still forgotten with it.

**Tests.** `include_pause_in_the_first_answers_to_delay_probes` and `announce_clean_stop_to_each_peer` in `crates/node`, and `announce_time_of_retry_once_to_each_replica` and `count_consecutive_pauses_as_one_wait_of_up_to_25_seconds` in `crates/router`. In `crates/replication`:
`await_silent_node_until_the_timeout_despite_a_link_reset`, `await_no_run_that_has_announced_its_stop`, `await_stalled_worker_of_own_node`, `await_node_that_was_cut_off_before_the_start_of_the_leader`,
`hold_timer_until_the_retry_without_further_reports` and the two `hold_retention_*`.
