# Pacing catch-up

## Problem

On 12 machines, a node that returned after 30 s raised the p99 to 0.4-2 s for 6-10 s. There were three suspects:

| Suspect | Evidence |
|---|---|
| Catch-up saturates the peers | Confirmed. Every worker of every peer sent up to 50 MiB/s of log. Their traffic rose from 35-75 to 116-170 MB/s |
| Leaderships return in a burst | A smaller effect: 260 groups returned in 2 s, with a p99 of 160-180 ms |
| Clients reach the node too early | No. It answered no append before it was ready |

The flood also delayed heartbeats. In the emulated network the returning node took itself for cut off, campaigned, and was then
ejected as slow, so that it stayed unready long after it had caught up.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A lower fixed rate | Too slow for an idle cluster, and still too fast for a weak link |
| Snapshots instead of a long log | About a third of the bytes after 30 s, by calculation. They drop the local copies of uploaded bytes, and need pacing too |
| A window on the follower's acknowledgements | It fills the link, and protects the follower, which has no clients |
| A rate that follows the sender's own commit delay | It needs no estimate of any capacity |

The rate starts at 1.5 MiB/s for each worker, grows by 5% in each 100 ms, and falls by 40% when commits take 20% plus 1 ms longer than at
the lowest rate, or the follower takes over 100 ms to acknowledge entries. It limits log entries, and snapshot pages in both directions. New entries of a lagging group are not charged, so any rate
converges. A node without clients, or with a group whose quorum waits for the copy, uses the full rate.

Two smaller changes were not measured by themselves. A leader summed up to 256 KiB of entry sizes in every flush for a follower that was down.
And a shard freed all logs of a dead follower in one turn, which probably caused one acknowledgement delay of 186 ms.

## Method

Nine nodes of two workers on one 32-core AMD EPYC virtual machine, beside a second such cluster, with data in memory. Each has a network namespace,
and a user-space switch gives them 2 ms round trips and 30 MB/s each. The load is 81,000 routed, batched chat appends/s. One node is killed, and
restarted after 25 s. The harness's proxies have no rate limit, which is probably why [they did not reproduce this](latency-benchmark.md).

## Result

Three alternating runs each. The new version also has [leader weights](leader-weights.md), which act only after the catch-up.
It started at 4 MiB/s and ignored the follower's delay. Both changed after an unpaced run on 12 machines, in which even nodes that shared no
group with the follower doubled their traffic, probably as relays.

| Version | Highest p99 of a second (ms) | Whole-run p99 (ms) | Ready after | Leads its share after |
|---|---|---|---|---|
| Fixed rate | 1,810, 1,892, 1,917 | 958, 909, 922 | 4 s once; twice not in 24 s | 8 s once |
| Paced | 187, 173, 216 | 96, 96, 96 | 8 s | 16 s |

In both versions, and without a restart too, a spike recurred every 5 s and grew from 20 to 190 ms during the minute. It was about 100 ms at the
time of the restart, and sets the paced whole-run figure. The next section has its cause.

## Uploads

A segment is uploaded only after a checkpoint, so all that were sealed in 5 s left together and filled the link. The first guess, that row loads
waited for the checkpoint, was wrong: a profile showed idle read threads, and the node's traffic rose in the same second. Uploads now start
100 ms apart, within 4 s or a fifteenth of `tiering.flush_interval`. A group with a backlog does not wait.

Three nodes in the same network, 27,000 appends/s, 15 s after a warm-up of 45 s, alternating on a machine with a load average of 55-87 from other work:

| Uploads | p99 (ms) |
|---|---|
| Together | 95, 50, 51 |
| Spread | 32, 47, 21 |

The two builds also differ by ten minutes of other commits. On 12 machines the burst was 15 MB for each node, but its effect could not be told
from that of the checkpoint.
