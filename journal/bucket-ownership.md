# Which bucket, and whose

## Problem

Release 0.1 trusted a URL and a cluster ID. On real processes:

1. A replacement with a mistyped prefix started during one 503. Its access probe created `cluster.json` there, its uploads were committed,
   and all replicas trimmed: 21 of 60 streams were unreadable. An absent `file://` mount did the same.
2. Snapshots of all disks, started in isolation on the same bucket, swept and merged the original's objects: all streams were unreadable.
3. The probe was 56 bytes, so a node whose large PUTs failed kept its leaderships until every hot budget was full.

The options below were reasoned about, not built.

## The right bucket

Only `cluster init` and `cluster restore` write the catalog, and a run changes nothing before it has read it. That is not enough: a
copy of the bucket has the catalog too, and so has every prefix that release 0.1 wrote to by mistake.

| Evidence before a follower trims | Verdict |
|---|---|
| The same URL as the leader's | Wrong for an absent mount |
| The current heartbeat is in its bucket | Wrong for a replicated bucket, and for a mount that vanishes between heartbeats |
| One LIST for each group and `hot_retention` | At S3 prices a LIST costs as much as 12 HEADs, and covers 10 objects |
| One HEAD for each object | Chosen. Calculated: $106 a month at the peak, beside $774 |

Confirmations stay in memory, because the next run may use another bucket. At first, a node which alone could not reach the
store filled its disk, and a leader with a wrong URL trimmed on its own evidence. So a node that is cut off, misses the object, or has no
heartbeat which shows that all nodes share its bucket now asks the other voters for a HEAD. Their saved confirmations would be free, but
a snapshot advances those without evidence. Each question opens a connection, so there are at most 100 a second below half the hot budget.

Encoding is deterministic, so a leader rebuilds a missing object from its segments, compares size and footer checksum, and stores it under
the same key. That is as safe as a late PUT. A new key would need a replacement entry, and could revive erased bytes without the comparison.

The probe has the size of the largest PUT that has failed since one of that size succeeded. A peer with such a failure does not count as
healthy, so large PUTs that fail everywhere do not make all nodes yield.

## One owner

A disk cannot show that it is a copy. What a copy lacks is the memory of running nodes, and the original's later history.

| Option | Verdict |
|---|---|
| A chain of create-only records, where the loser of a race stops | A fresh snapshot can win, and stop production |
| Records that each node writes by itself | A node that is cut off from its peers looks like a second cluster, and would stop the majority |
| A delay for each group after a unanimous election | 3,072 heartbeats. A copy of cleanly stopped disks needs no such election |
| One heartbeat, committed in the metadata group before its PUT | Chosen. A heartbeat that the log lacks is foreign, with no false alarm |

- A cluster that has kept running never refuses writes. It only stops deleting.
- A cluster that may be a copy first writes a challenge and waits 3 s for an answer. Otherwise every drill on a fresh snapshot would
  upload objects with later terms, which a restore prefers. Heartbeats every second would do the same, but an idle cluster would never rest.
- The first design let the older cluster discard the newer one by itself. After a move to new machines, an accidental start of the old
  ones would then have swept the live cluster's objects. Only `cluster claim-bucket` discards a copy.
- A restart in place needs no delay, or a node that restarts daily would never erase. The place is the boot ID and the directory's inode.
- Attempt numbers start at a random 63-bit value in each run, which separates the copies' keys without a new format.
- A discarded copy's keys can be above any fence. The sweep deletes a listed key above its own if it still commits an entry afterwards.

The coordinator lists `owners/` every second, for a calculated $13 a month. The model in `tools/model-check/src/ownership.rs` runs the
real decision code. It holds in 2.6 million states with 6 listings and 2 restarts, and fails when any of three rules is switched off.

An independent review on real processes broke the first version twice:

- After a documented move of the prefix, one node kept the old URL and merged into the old copy, while the others deleted the inputs:
  22 of 24 streams were unreadable. HEADs protect only bytes that are still local. Each node now also looks for the announced heartbeat.
- A session lasted as long as any node ran. Copies that could reach production learned its ID, split off, and took the other half's
  heartbeats for their own. Each term of a coordinator now has its own session.

Seed 24 of the simulator's membership scenario was suspected of a false conflict. Replayed at `cbd4e51`, it starts a copy of the whole
cluster 3 s before its warning, and a copy logs under the original's node IDs. In 200 later seeds, no conflict preceded the first copy.

## Copies of release 0.1

Release 0.1 writes no heartbeats, so a rehearsal of the upgrade took over after the delay, and 24 of 24 production streams were lost.
`cluster init` now writes the first heartbeat. A cluster that has moved, and finds none in its lineage or its bucket, is `unclaimed` until
an operator claims it. Requiring that after every upgrade was rejected, because a forgotten step stops erasure.

Old machines of a moved 0.1 cluster look like an upgrade in place, and still destroyed 24 of 24 streams. So the coordinator first lists
64 groups. A key with a small attempt number is from 0.1, and if this release leads that term, another copy wrote it. Unreferenced keys of
earlier terms prove nothing, since failed uploads leave them too.

## What remains

- `cluster claim-bucket` on a copy notices a running release 0.1 only by [its recent uploads](identity-review.md#second-review).
  At an upgrade in place, the sample can miss one that has uploaded little.
- An outdated copy of the bucket is reported, not refused. The sample can miss it until a read fails.
- A copy that is as new as the last heartbeat becomes the owner if the original is silent for `tiering.takeover_delay`.
- A snapshot with memory continues the original's session.
- Copies that reach the original's nodes can split off under its last announcement, and delete until the next check.
- `cluster recover` on a copy of a stopped cluster writes a record that fences the original's replicas at their next start.
- Only a leader that still has the segments uploads a missing object again. Otherwise an operator must copy it.
