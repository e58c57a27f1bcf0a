# Accepting outdated state

## Problem

Three commands could make a cluster serve from disks that lacked acknowledged appends, and only `cluster recover` closed the
streams. After `cluster claim-bucket`, which the status advised, an old offset token read other bytes, as an independent
tester (a model) showed on real processes. The claim also needed an exception in each check of a directory.

## Decision

Only a new epoch accepts possibly outdated state. A claim refuses a superseded cluster, and a recovery covers all of its groups.
The groups that can still elect a leader are forced and fenced first, so an interrupted command leaves the cluster superseded.

| Option | Result |
|---|---|
| The claim appends an entry that closes the streams | Not built. Outdated groups have no leader, so all the exceptions would have stayed |
| The claim becomes a recovery | Chosen. The exceptions are deleted |

A restored bucket repeats epochs, so an epoch's stream IDs start at one of 5 * 10^12 random offsets (d9f6c8e5 for a restore). After a
recovery from copies, no object is deleted until `tiering.accepted_epoch`, because the originals may still refer to it.

The cost is that an undetected drill on the cluster's bucket now closes the original's streams, and leaves each group with one
voter for a moment. The command also takes about 4 s longer than the claim, because the new coordinator probes the bucket again.

## A recovery must lose no more than the claim did

The first attempt (a01b3923) was reverted (ca3c8c42). With `recover` in place of the claim, 3 of 400 swarm seeds cut acknowledged
appends. Its author, a model, guessed that this was the unavoidable loss of a majority, and narrowed the swarm's drill and the harness's
`cluster-copy` fault. The guess was wrong: the claim had kept those bytes, so a recovery could too.

The second attempt (8408c189) left both faults unchanged. The simulated operator also recovers while other faults are active. That found four causes:

| Keep rule, and seeds that failed | Cause | Fix |
|---|---|---|
| a01b3923's: 2 of 600 | A disk was wiped or damaged, and the drill had made the other two count as outdated | [Another keep rule](kept-entries.md) |
| The new rule, with outdated logs taken as current: 1 of 1,500 | A disk was rolled back and rebooted. The drill's positions hid that, so its short log seemed to disprove a commit | A superseded group that could elect a leader but for its directories keeps the most complete log, as that election would |
| 2 of 1,500, and then 1 of 3,000 | The survivor had undetected corruption in `hot/`, and the intact replicas erased themselves | All nodes scrub first, and the command waits for repairs. A repair can need a leader, so an intact majority also outranks a longer, corrupt log |
| 1 of 600, and 1 of 1,500 | The drill's position of a node outlasted the command. After a crash, that node led nothing as a sole voter | The command makes the nodes publish, and waits for every node that can become a sole voter |

With these fixes, seeds 0 to 1,999 pass.

The second fix has a price. If snapshots hold a leader's unacknowledged entry, and the original later replaced it, its offset gets a second
value. The claim did the same, and so does any group that elects a leader before the command runs.

A recovery closes streams and has sole voters, which the checkers used to forbid. They now allow a closure only for a stream that a planned group
created in an earlier epoch. They allow a single sync only for such a group, until its leader has all voters again. During that time, the
survivor's disk loses no data, because it is a majority. [Another scenario](copy-before-erasure.md#cost-and-tests) destroys it. No check of a byte has an exception.

Another guess was wrong: that a restore would treat the discarded copy as it did after a claim. It kept a discarded history in each
group that had uploaded nothing since, and so returned the drill's bytes. It now drops the histories that a recovery from copies has discarded.

That was not enough, as a seed of the scenario `restore` showed. A new epoch adopts the branches of the heartbeats that it discards, so the drill's objects
overruled the original's for the same segments, and the restore waited for `--accept-loss`. A coordinator that was superseded by a heartbeat now adopts none.
It first knew that only in memory, and adopted them if it restarted before its first heartbeat. The recovery record now holds that epoch.

## The outcome of a command

`claim-bucket` used to poll the status for a change, so it could fail and the claim succeed later. The coordinator now commits a claim only before its
deadline, and the command polls that claim's state. A failure after the commit has begun is reported as unknown.

`resume` used to report success while no group was available. It now waits for them, and otherwise prints the remedy (dc1a2cf9).

`recover` right after the start of restored nodes planned the metadata group, which then elected a leader and answered the command's own probe.
The plan now omits that group if it can elect a leader, and waits for the first announcement, which can make the cluster superseded.

## Not built

- **Keeping the old voters' replicas until the survivor has been copied** would also cover corruption in `rows/`, or a disk that fails in that moment.
  A replica has only one state machine for each group, so it would need a second keyspace.
- **Trimming only uploads that a heartbeat has followed** would protect them from a [memory snapshot](bugs/memory-snapshot-shares-session.md). Each heartbeat
  is committed in the metadata group. Without that group nothing would be trimmed, and appends would stop at the hot budget.
- **Letting `cluster resume` trust every disk** would end the wait for a dead voter too, but a single rolled-back disk would then vote. The command names `cluster trust-disk` instead.
