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

## Rules in detail

The [manual](../docs/backups.md#copies-of-a-cluster) leaves out these details.

### A wrong bucket

`cluster init` then creates `<cluster ID>/cluster.json`, and fails unless a majority of the nodes reads it.

| A node | Reaction |
|---|---|
| Is empty or has a changed store address, and finds no `cluster.json` | It logs an error and waits |
| Has a changed store address, and finds an outdated copy of the bucket | The same. If the original is lost, remove `last-heartbeat` from each data directory, and [accept the rollback](#a-bucket-that-is-rolled-back) |
| Has not read `cluster.json` in this run, or finds it gone | It serves hot data, and neither uploads nor deletes |
| Does not find the cluster's heartbeat | It does not upload, and no node deletes |
| Does not find a committed object | It keeps its local copy, sends it to new replicas, and as leader [uploads it again](#repair-of-missing-objects). Otherwise `cluster status` reports `missing_objects`, and the group deletes no orphan and none of that object's inputs, which may hold the same bytes. While such an input waits, the group does not merge |
| Fails requests that succeed on a peer | It gives up its leaderships, and drops the local copies of objects that its peers find |

Above half of `storage.hot_budget`, a node drops its copy of any object that more voters find than miss. To notice lost objects,
each run looks for the newest object of 32 groups that it leads, and lists as many after a rollback or a claim. A leader also lists its group before each batch of deletions.

### Repair of missing objects

A leader repairs an object if it still has all of its segments, and they fit in a quarter of its memory for uploads.

| Object | Repair |
|---|---|
| As first uploaded, while the node may delete | Under the same key. A leader without the segments asks the other voters |
| A merge, or any while deletions wait | Under a new key, if `bucket_ownership` is `owner` or `waiting` |
| A table of the row archive | [From any voter's cache](row-archive.md#a-lost-table), under the same key, while the node may delete |
| A merge or rewrite that an erasure round has passed | None, because the local segments can hold erased bytes |

Without a repair, copy the object back from a backup of the bucket. Until then, each node that has a part of the object keeps
that part on disk, serves it while it leads the group, and sends it to new replicas. It frees the group's other bytes as usual.

### A bucket that is rolled back

If the bucket lacks the cluster's last heartbeat, `cluster status` shows the `bucket_ownership` `rolled_back` within about a second, and nothing is
uploaded or deleted. Each node also looks for that heartbeat after each upload and before each deletion, so it commits no upload to such a bucket and keeps its local copies. That needs no coordinator; `cluster status` then names the nodes that miss the heartbeat. Running nodes serve as in an outage of the store. After a restart of all nodes, requests wait; `cluster resume` ends that wait.

| The bucket's latest state | Remedy |
|---|---|
| Exists | Switch back to it, or copy the cluster's prefix from it. The cluster then continues by itself |
| Is lost | Run `tailwater cluster claim-bucket --accept-loss`. Leaders upload the missing objects again if they still have their bytes; reads of the others fail |

A heartbeat follows each upload within about half of `tiering.flush_interval`. A rollback that keeps the last heartbeat shows only as `missing_objects`.

### States and claims

| `bucket_ownership` | Cause | Effect |
|---|---|---|
| `owner` | Normal operation | None |
| `waiting` | All nodes have rebooted or moved together | Merges, erasure and deletions wait for `tiering.takeover_delay` |
| `unclaimed` | The same in the upgrade from release 0.1, which writes no heartbeats, or 0.1 has run elsewhere since | They wait for `cluster claim-bucket` |
| `contested` | A copy started while this cluster ran, or nodes use different copies of the bucket | No merges, erasure or deletions |
| `superseded` | A copy has run since these disks were written, all nodes have restarted and a majority of some group is [outdated](directory-check.md#a-majority-of-unverified-voters), or `cluster recover` has replaced these nodes | The same, and reads and writes get 503 `cluster_superseded` |

A `superseded` cluster may lack acknowledged appends, so it serves again only in a new epoch. Start the nodes on their latest
data if you can. Otherwise stop the other copy and run [`cluster recover`](../docs/recovery.md#cluster-recover), which closes all open
streams. Its plan shows whether the other copy has merged objects to which these disks refer, as it normally does within an hour. Use
[`cluster restore`](../docs/recovery.md#cluster-restore) then, which keeps all that the other copy uploaded.

In the other states, `tailwater cluster claim-bucket` makes a cluster the owner, which then deletes the other copies' objects. What only they
have acknowledged is lost. The command fails if another copy answers in the bucket
within 15 s, or longer with a slow store. After a claim, deletions wait for `tiering.gc_grace`, so that a copy which was only cut
off from the bucket can still contest it.

It also fails if the bucket lacks an object to which these disks refer. `--accept-loss` skips that check, and the missing objects' bytes
stay unreadable. It also gives up the streams in [lost tables](row-archive.md#a-lost-table). A claim that has failed never takes effect later. If the store or the coordinator fails during its commit, the
command reports that the outcome is unknown; repeat it then.

On disks of release 0.1, the command leaves the cluster `unclaimed` until 0.1's last upload is 10 flush intervals old (at
least 30 s), and `cluster recover` fails for as long. Both list all objects, and neither detects a
0.1 cluster that was idle when the command started.

A starting node answers requests only once it knows that its cluster is not superseded. Any serving peer tells it, unless that peer
hears another process with its ID. Without one:

| All nodes start | They serve |
|---|---|
| In place, after a crash or a claimed clean stop | Once one of them reaches the bucket |
| After a power loss or a move, or after a clean stop that they cannot claim | About 3 s after the coordinator reaches the bucket, and the running majority of each group has compared its directories with it |

### Copies that the bucket cannot reveal

Appends do not wait for the bucket, so it cannot reveal these snapshots:

| Copy | Effect |
|---|---|
| It is as new as the last heartbeat, no group has a running majority that lacks its [published positions](../docs/recovery.md#cluster-trust-disk), and the original is stopped or cannot reach the bucket | It looks like a restart after a power loss. It serves without the original's later appends, and reuses their offsets. Unless the original writes a heartbeat within `tiering.takeover_delay`, it also deletes the original's objects |
| The old machines of a moved cluster still run | They look like the original beside a drill, or like a cluster in an outage of the store. They acknowledge appends at offsets that the new machines use too |
| One of its nodes reaches the original's while its own original is stopped | It can serve, at offsets that the original uses too. Both become `contested`, and it deletes nothing unless the original cannot reach the bucket |
| It includes the machines' memory | It passes for the original until its coordinator's next listing of the bucket, or its next heartbeat, and reuses offsets meanwhile. Its uploads overwrite no object, but it can delete the original's unless the original has written a heartbeat since the snapshot. The one with the earlier heartbeat then becomes `superseded` |
| `cluster recover` runs on it while the original is stopped | The original's replicas are fenced at their next start. A second `cluster recover` on the original keeps its committed bytes, and closes its streams. The copy deletes no object until you set `tiering.accepted_epoch` |
