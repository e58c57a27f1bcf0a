# Bugs found by simulation

The simulator is described in [docs/testing.md](../docs/testing.md#the-simulator). Seeds are not listed, because a seed's run changes
with every commit. One of these bugs (38) could lose data, and three (25, 35, 36) gave a wrong answer. The others were stalls or leaks. Most were found by the
checks that faults must *end* in recovery, and that a majority must stay available while one fault *lasts*.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A group took no writes while its leader's disk hung. | A transfer waits until the whole log is committed. Without the leader's own sync that needs both followers, and one needed a snapshot, which the hung disk could not serve. The transfer timed out and restarted forever. | After 2 s of a hung disk the leader steps down, if the verified followers form a quorum. |
| 2 | The same, with an idle leader. | Only a slow WAL sync counted as a stall. The router's search for the leader is a read; it waited for a row load, so no write was ever sent, and nothing touched the WAL. | Row loads without progress also count as a stall. |
| 3 | A follower installed snapshots forever and never rejoined. | The leader's log moved past each snapshot. The follower said nothing until the next heartbeat, up to 500 ms later, and log pressure dropped the logs of all groups at once. | The follower acknowledges at once. Logs are kept back to the previous checkpoint, and groups give them up in a fixed order, only as far as necessary. See also bug 21. |
| 4 | Appends were refused as overloaded while one follower's disk hung. | Entries kept only for that follower counted against the log budget, and were freed only every 100 ms. | They are freed before any write is refused. |
| 5 | A one-replica group never had a leader again after a restart during a move. | A replica campaigns only once it knows another node's clock. Its only peer was a learner without a log, which sends no heartbeats. | A sole voter falls back to its own clock. |
| 6 | A group was unavailable for 15 s after failover. | The follower that the new leader needed was still fetching a snapshot from the old, silent leader: three timeouts of 5 s. Queued fetches would each have waited 5 s more. | An offer from another source cancels all fetches from a source that is down or stalled. |
| 7 | A group was unavailable for good, with one damaged leader. | Two of four followers needed a snapshot and asked only the leader, whose fragments were damaged. The leader could neither commit nor transfer without them. | Followers of a damaged leader also fetch from the other voters. |
| 8 | Uploaded bytes were still on disk after two minutes. | A checkpoint trims a bounded number of rows, and a backlog did not bring the next checkpoint forward. | A backlog shortens the interval to a fifth. |
| 9 | A leader kept a subscription that no router knew of. | The router ignored the late reply to a subscribing read that it had abandoned. Only the next push ends such a subscription, and a closed stream has none. | The router unsubscribes on a late reply. After a failed stored read the leader sends an empty push, for the same effect. |
| 10 | Clients of a node that could not reach the leader failed, although both were healthy. | Nothing routed around a partial partition. | The relay in [partial-partitions.md](partial-partitions.md), which was already being written. |

Found by reading the shard, not by a seed: after a process pause, requests were stamped with the time of the last tick, so
a TTL could start early by the length of the pause. The upper time bound now grows with the age of its estimate.

## A run of 100,000 swarm seeds

Twenty seeds failed on commit 49ba7d4. All were stalls or leaks. The count is in parentheses.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 11 | A group never had a leader again after a move (2). | The only replica that could win was the newly added voter, and it had restarted. The other voters' logs lacked its membership entry, so nobody sent it heartbeats. Without a second clock it never campaigned. | A heartbeat says whether its sender needs a clock, and a node that shares no group with the sender replies. |
| 12 | A majority was known to have lost data, so no election could succeed (4). | A node found a damaged WAL file, proved that no needed frame was affected, and kept the file. After a later power loss, without the marker, the same damage looked like a lost frame. By then another node had lost its disk. | Recovery removes a damaged file outside a verified chain at once. A damaged file inside the chain is removed instead of recycled. |
| 13 | Two of three voters lost their data (1). | A rolled-back node restarted during its rejoin. Its WAL was now verified and its cached map was outdated, so it reported ready without its replica. The simulator, like an operator, then damaged the next node. | A restarted node without a verified replica is not ready until the coordinator has confirmed its map. |
| 14 | A leader kept a subscription that no router knew of (4). | A subscribing read waited for its quorum round while the requester restarted. The link reset found no subscription to drop, and the new process ignored the reply. | A read that waited through a link reset is followed by an empty push. |
| 15 | The same, in two of those seeds, after fix 14. | The requester had restarted with fewer workers, and the push to a missing worker was dropped. | The dispatcher unsubscribes for missing workers. Dropping a node's subscriptions when its heartbeat shows a restart fixed only one seed: a subscriber need not send heartbeats. |
| 16 | An abandoned fork kept its name and its source's pin (8). | The copy's timeout started at the upper time bound. With only two clocks known, one wrong clock put that bound hours or years ahead. | A timer that starts over 10 s ahead is indexed early, and its check restarts it at the current upper bound. Starting copies at the lower bound fixed these seeds too, but a `forks` seed then showed the same fault in the writer timeout, which must never fire early. |

A fix changes a seed's run, so a passing seed alone proves little. Fix 11 was therefore also replayed with its reply
disabled until the faults had ended; both seeds kept their fault schedule and passed. Fixes 12 and 16 have unit tests.

## A second run of 100,000 seeds

Three seeds failed on commit d52e18e. The first guess, that one of them was slow erasure again, was wrong: that seed erased nothing.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 17 | A majority was known to have lost data. | Bug 12 again, with the damage directly after the last frame. The marker showed that it was harmless, and the node counted as repaired. It lost power before it had written another frame. | After finding damage, recovery writes a frame to a new file and removes the damaged files outside the log, before the node starts. |
| 18 | A client never finished, while two groups wrote tiny objects forever. | One step of a fork exhausted the shard's unsaved budget, so the next was refused as overloaded. The fork was aborted and began again. A large fork could do the same in production. | A procedure repeats a refused step for up to 5 s. |
| 19 | A group applied 26 entries a second forever. | The same in the release of pins: a burst of releases overloaded the shard, and the step that removes them from the queue never took effect. | The same. |

The causes of 18 and 19 were inferred from the traffic between nodes and with the bucket, because a node's messages to
itself are not logged. All three seeds pass with only these fixes, and both fixes have direct tests.

Found by reading:

| # | Problem | Fix |
|---|---|---|
| 20 | After a switch to a relay, an `Unsubscribe` on the direct path can arrive after a newer subscribing read. The router then waits for pushes that never come. | The leader reports every `Unsubscribe` that takes effect, and a router that still has readers subscribes again. Storing a request ID with each subscription would avoid that message, but costs memory for every idle tail. |
| 21 | The limit of bug 3: a follower never caught up with a group that overwrote its log during each transfer. | See [catch-up.md](catch-up.md). |
| 22 | The fix of bug 13 did not cover a node that restarts with only some replicas verified. | Any unverified replica makes it wait for the coordinator. |
| 23 | The reply of fix 11 carried the clock of the last tick, which is outdated after a pause. | It adds the time since that tick. |

Found by later runs:

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 24 | A group was unavailable for 15 s after failover. | The follower that the new leader needed could not fetch a snapshot. Connection resets had lost the `Close` of earlier transfers, which held all of the leader's sessions for 30 s. | A new transfer replaces one that has made no progress for 2.5 s. |
| 25 | **A wrong answer:** an append was rejected as closed, but had been stored. | A producer's append was stored and its reply lost. The stream was deleted, created again and closed before the router's retry, which took a closure as proof that no attempt was stored. | After an attempt with an unknown result, every rejection of a producer's append is reported as unknown. |
| 26 | A fork never finished. | The page that it had read ahead held the router budget that the write of the previous page needed. | It drops the pages that are read ahead when its write does not fit. |
| 27 | Erasure had not finished two minutes after the faults. | A round's memory limit counted its objects. When those alone filled it, each round took about two segments' tombstones and rewrote the same objects again. This was probably also the slow seed of the first run. | Only tombstones count. The seed then ended after 74 s instead of failing at 143 s. |
| 28 | A follower held 14 times its unsaved budget. | A partition ended, and all the appends that it had held back arrived in one turn. Budgets were checked only after the turn. | A shard drops further entries once a turn's entries exceed its budgets. |
| 29 | A node exited after the faults had ended, during the availability check. | An fsync error in a snapshot fetch disabled the replica store's writer, but was handled as a failed fetch. The node reported itself restored, and stopped only at its next checkpoint. The check's client is bound to one process, so it retried on the exited one for 15 s while the group accepted writes. | The disk check, every 100 ms, forces a checkpoint after a write error, which stops the node. The seed then stops the node before the faults end, and no longer draws the availability check. The check is unchanged, so an error in the last 100 ms of the faults can still fail it. |

Fixes 24 to 26 have direct tests. Fixes 27 and 28 were checked only by replaying their seeds.

Seed 819070 on `04ff3ff` hit a remainder of bug 12 that had been predicted and left, after 100,800 other seeds had passed.
Recovery did not scan spare files older than the checkpoint. A damaged one was recycled, the log ended directly before the damage
at a power loss, and the node counted as lost while another was empty. Recovery now checks every file, with a direct test.

Seed 926150 on `1e0156a`: a leader's disk hung while a follower had three snapshot fetches from it queued. New leaders caught those
groups up by log, so nothing cancelled the fetches, and their three timeouts delayed a fourth group that needed the follower
for its quorum. Any append from a new leader now cancels them. This was checked by replaying the seed, and has no direct test.

Found on `837f776`. These fixes have direct tests. For 32 to 34, the seeds were also replayed with the fix enabled from 60 s on.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 30 | A rolled-back replica counted without rejoining (seed 8442674). | A node stopped cleanly and moved. A backup that ended in its successor's first WAL frame was then restored on the first machine. The marker there named that frame's predecessor, as after a crash between a sync and the marker update, and so verified the backup. | The successor writes two frames before it removes the file `clean-stop`. |
| 31 | "A group has not converged" (seeds 8424201, 8426904, 8442760, 8461299, 8467791). | The groups were healthy, but still committed erasure's replacements, about two a second at store delays of up to 0.4 s. The first guess, that repeated trims of a stream filled each round's plan, was wrong: the full plans held only deletions. | A plan keeps one erasure for each stream. That removes the guessed defect, which a direct test shows, but fixes none of these seeds. Concurrent rewrites with requested checkpoints fix 8426904 and 8461299. The other three are not fixed. |
| 32 | A soft-deleted fork outlived all deletes (seeds 8429453, 8465039). | A queued release removed one ancestor, whose own release waited for a checkpoint and a pass: 1.5 to 3 s for each level of a chain of over 40. | A pass follows the cascade for up to 32 ancestors. |
| 33 | A node had not drained its hot files (seed 8446249). | Repeated snapshots had left 49 detached generations. The idle node purged 26 rows in about 10 ms, and then paused for 557 ms. | While no group changes, the pause is at most three times the checkpoint's duration. |
| 34 | "A node leaks" unsaved bytes (seeds 8425695, 8462276, 8466344). | No leak: erasure was still running, as in bug 31. In 8462276 each round spent most of its 5 s waiting for periodic checkpoints. That log also showed unused groups counting a maintenance failure in every deletion pass. | A waiting pass requests a checkpoint, and an unused group publishes no gaps. 8462276 passes. The other two have compaction budgets of 481 and 103 bytes, and are the remainder of bug 31. |
| 35 | A read got `Corrupt` although the bucket was intact (seeds 9441322 and 9442286 at `bd6e25e`). | In the first, a checkpoint recorded the fragment's object during the read, so the replica no longer counted as corrupt and did not redirect. The second is bug 36. | A corrupt fragment that needs no repair makes the read plan again. |

## Runs from `f9a46ac` on

Of 100,320 swarm seeds at `f9a46ac`, 12 failed (37 and 38). Bugs 39 to 41 appeared in shorter runs. Shortly before `4cb06ac`,
94,340 new swarm seeds had one failure, which was the simulator's own, and about 1,750 `membership` seeds found bug 42. Each fix has a direct test.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 36 | **A wrong answer:** a read got `Corrupt` beside an intact replica (seeds 9442286, 10448260, 10452594). | An upload had ended a peer's corruption, but only a snapshot withdrew its report, which lasts 3 s. By reading, a replica that was being replaced gave the same answer. | A report counts only if it arrives 1 s or more after the replica's own corruption began. Until then reads are redirected. Withdrawing reports would not cover a lost message. |
| 37 | Erasure outlasted the check (10 seeds). | The remainder of bug 31. | See [erasure-plans.md](erasure-plans.md). |
| 38 | Two reference lists stayed (seeds 20120313 and, probably, 20031862). | It looked like a leak, but **a copy of the cluster had deleted objects.** It was taken before the first heartbeat, and its coordinator had an empty disk, which counted as the original location. | See [bucket-ownership.md](bucket-ownership.md). |
| 39 | A healthy node could not reach a healthy leader. | Each relay had one cut direction, and a probe was answered only through its own relay. | The answer also takes the direct path and the answering node's own relay or candidates. |
| 40 | Two forks never finished. | At the hot budget, each retry began, was refused at its first page, and aborted. The deletion markers kept the budget exhausted. | The first step is refused, like a creation. |
| 41 | A fork took over 30 s. | Inferred, since a node's messages to itself are not logged: a scan took all of the router's free page memory for each page, so other reads got 8 KiB. | A read takes three quarters of it. |
| 42 | A replica stayed on an overloaded node. | One pass of rebalancing enabled a move that it had skipped, and the planner keeps its goal. | Passes repeat until nothing moves. |

## Runs from `634f59a` on

Only the first and the last range were completed. The others were stopped once the code had changed, and their counts are the last that were printed.

| Commit | First swarm seed | Passed | Failed |
|---|---|---|---|
| `634f59a` | Not recorded | 29,999 | 1 (bug 43) |
| Shortly before `04e6801` | 52,000,000 | 5,000 | 1 (bug 44) |
| Shortly before `e04b040` | 54,000,000 | 10,000 | 0 |
| `a14ff88` | 57,000,000 | 5,000 | 11 (bug 45) |
| Six other versions | 51, 53, 55, 56, 58 and 59 million | Under 5,000 each | 0 |
| `f5cec23` | 61,000,000 | 20,000 | 0 |

At `4cdf9ea`, 300 seeds each of `restore`, `retention`, `forced-recovery`, `forks` and `membership` passed. At `bee9f51`, so did 300 each of
`restore`, `forced-recovery` and `duplicate-process`, and 299 of `membership` (bug 46). One seed of `1000-nodes` passed at `a14ff88`.
Fixes 43 to 45 have direct tests.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 43 | "A group has not converged" (seed 32024860). | The group was healthy, but still erasing. It rewrote 280 small objects one by one, then merged them, and then rewrote them for their markers. | Erasure merges in the same rewrite. See [erasure-plans.md](erasure-plans.md). |
| 44 | The same (seed 52002576). | The predicted remainder of bug 31: one GET and one PUT at a time. | Rewrites borrow idle upload memory. |
| 45 | With one replica, groups never had a leader again (seed 57001059). | A start on a full disk could not replace the file `runs`, which was only a warning. The next start lacked the run whose position was in the bucket, so the new [directory check](directory-check.md) took the directory for an old copy. | The file has fixed slots, which are overwritten in place. Any I/O error in it ends the start. Saving it later would not cover a crash on a disk that is still full. |
| 46 | A drained node kept two keys in `positions/` (seed 59000153 of `membership`). | A publication's PUT took effect, but not the DELETE after it. A node without replicas publishes nothing, so it never deleted the other key. | None. |

## The run at `ab7a580`

Of the swarm seeds 70,000,000 to 70,100,039, 100,037 passed and three failed. None lost data or gave a wrong answer. The causes were read
from traces. None is in the code of `ab7a580`, `499cbac`, `ba3f6b4`, `a02cfe3` or `63dfa86`, but the seeds were not bisected.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 47 | A healthy node did not reach a partly cut leader for 15 s (seed 70064783). | A remainder of bug 39. Only one relay reached the leader, and the leader reached neither it nor the node. A relayed probe takes no other relay for its answer if the direct path counts as working. The leader's worker had sent the node nothing since the cut, so it never probed that path, which would count as working until its idle timeout of 30 s. | A relayed probe counts as a use of a working path, which is then probed. It has a direct test, and the seed passes with the fix enabled from 25 s of uptime on. |
| 48 | "Clients did not finish" (seed 70071531). | No stall: tails were still reading a stream of 17 MB after 240 s. The leader's budget for stored reads was 45 KB, about one page, so they took turns at about three pages a second, with store delays of up to 442 ms. After the faults, 792 reads succeeded, 236 got `ReadBudgetExhausted`, and none got another refusal, so the outage detector had no part. | None. |
| 49 | A node had not drained its hot files (seed 70085204). | A remainder of bug 33. With a log budget of 932 bytes, a follower installed snapshots of one group throughout the load, and had 223 detached generations at 60 s. It purged 8 rows in each of 23 checkpoints a second, or 1.7 generations a second. 27 remained at the check, about 16 s of work. | None. |

At `399be88`, which is [reverted](directory-check.md#detected-but-not-prevented) since, 94,267 of 94,270 completed seeds from 72,000,000 on passed. Besides the two of
that entry, seed 72016964 got no answer within 15 s, like bug 47 but with its fix. It is undiagnosed.

## The run at `ecb7816`

Of 60,000 swarm seeds from 1,700,000,000 on, two failed. Neither lost data or gave a wrong answer.

- Seed 1700004017 resembles bug 48: with a budget of 2 bytes for stored reads, tails were still advancing through a stream of 21 MB after 240 s.
  No configuration reaches that, or the budget of bug 48: the server's is at least 20 MiB for each worker. With only that value changed, the seed passes at ecb7816 in 95 simulated seconds.
- In seed 1700015298, a sole voter with a full disk took its own directory for an old copy after a restart. Commit 32ea605 fixes that.

## What is not fixed

- **The availability check can give a false alarm,** as in bug 29, if a write error comes in the last 100 ms of the faults.
- **Bug 13 has a remainder,** by reasoning: the rejoin's progress is not stored. A node that restarts with all its replicas
  verified, but lacks others, trusts its cached map.
- **Bug 31 has a remainder** if the compaction and upload budgets are both below a few objects. See [erasure-plans.md](erasure-plans.md).
- **Bug 46** leaves an empty object until the node votes again or is removed. Letting a node without replicas publish would also let an
  old directory delete the evidence against itself.
- **Bugs 48 and 49** are steady progress that outlasts a check under tiny limits. The default for 49 is 50,000 rows in each checkpoint.
  Nothing bounds the number of detached generations if snapshots arrive faster than they are purged.
- **A fork has no deadline,** but the simulator allows it 30 s. A large one on a slow store can exceed that, as in bug 41.
- **Bug 2 has a remainder,** by reasoning: a shard that only serves stored reads, with all rows cached and no write, does
  not notice a hung disk.

## Failures that were the simulator's own

| Report | Why it was wrong |
|---|---|
| A replica counted without rejoining | Two overlapping rollbacks had restored the current disk. |
| `Corrupt` without a cause | The check knew only corrupt GETs, and not yet damaged hot files. |
| Unavailable under a minority outage | Another node had undetected damage, so a majority was faulty. A damaged node is now the first victim. |
| An orphan stayed | It was the cluster's catalog object. |
| A node lost data without a disk fault | A process was replaced during a sample, and then marked its successor's empty disk as restored. |
