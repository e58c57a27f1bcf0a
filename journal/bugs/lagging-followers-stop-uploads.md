# Lagging followers stopped all uploads of a group

**Found by** the simulator: swarm seed 51018289 at eca25166, the only failure in 20,000. It was a regression of cluster version 7, and is in no release.

**How it showed.** Erasure was overdue for 200 s, and the group was still committing entries when the check for convergence ended.

**Cause.** An upload waits for a [comparison of checksums](../state-checksums.md#the-comparison) with a majority. The leader started the next comparison after a fixed interval, and its request replaced the pending one.
Followers that applied later than that interval therefore never reached a requested index. In the seed, they lagged by 0.9 s behind comparisons 0.5 s apart, and nothing was uploaded for 87 s, until the clients stopped.
With default settings, it needs a lag of 10 s on enough followers to leave no majority. The hot budget would fill, and no divergence would be detected.

**Wrong guesses.** The seed looked like [a slow backlog of erasure](erasure-backlog-outlasts-check.md), and passed with a longer limit. Only a count of the log's commands over time showed the gap in the uploads.
That gap was then taken for the whole cause. With the fix applied to eca25166, the uploads follow the seals within 3 s, but the seed still fails, because it has that backlog too.

**Fix.** While no majority reports, each comparison gets twice the time of the last, up to a minute.

| Not chosen | Why |
|---|---|
| Replicas queue the requests, and the leader keeps several comparisons | An upload would wait only for the lag, instead of up to four times as long. It needs two more bounded queues, and rules for conflicts between comparisons |
| Repeat a request until the replica says that it has passed the index | It needs a new message, and a timeout beside earlier releases |

**Cost.** After a period in which a group commits but has no majority of reports, the next comparison can take a minute instead of 10 s. A lag of over a minute still stops the uploads while it lasts.

**Test.** `allow_an_upload_if_reports_lag_by_more_than_the_interval` in `crates/replication/tests/scenarios/state_checks.rs` fails without the fix.
