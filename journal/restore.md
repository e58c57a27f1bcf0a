# What a restore may use

## Problem

A restore took every object in a group's prefix, and relied on deletion markers. That gave two wrong answers.

1. **A deleted stream returned.** Erasure removes the marker once it has swept the prefix. A PUT that lands later, or an
   orphan of an epoch that the sweep spares, then holds the stream without its marker.
2. **A stream lost its first bytes.** A group has up to 8 uploads in flight. If the cluster is lost when a later one has
   landed without an earlier one, the streams have a gap. The restore took every gap for a trim, as erasure leaves such
   gaps. This was found while reasoning about the first problem.

## Options

They were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Keep the markers for ever | They hold names, and grow without bound |
| Wait longer before removing a marker | No store bounds the delay of a PUT, and old epochs remain |
| Confirm each object with a second PUT | Doubles the largest part of the bill |
| Publish the manifest before a marker is removed | Nearly right. A survivor of a forced recovery can refer to objects that a later manifest had only queued for deletion |
| Publish the sweep's own criterion: the fence, and the keys in the manifest and the delete queue | Chosen |

The *reference list* is a copy of one checkpoint. What it calls an orphan, the sweep could delete at any time, so ignoring
it is safe by the argument that the [tiering model](tiering-model.md) checks. The list itself is not in that model.

- Before the markers go, the leader raises the fence above all its uploads and publishes a list. Earlier terms and epochs are
  below that fence. Later merges read only erased objects.
- One upload could still hold erased bytes above the fence: the retry of a flush whose commit had an unknown result. A flush
  now takes no new key once the checkpoint shows its segments as committed.
- A list also has the first uncommitted segment, and one is published when a round starts. Erasure makes gaps only below it,
  so a gap above it is a missing upload, and the restore ends there.
- Each list has a new path, so a late PUT of an older one replaces nothing.

The price is two PUTs, one LIST and one DELETE for each round, and one small object for each group that stays in an
otherwise empty bucket. It holds object keys only.

## Missing objects

Release 0.1 took a gap above the list's end for an overtaken upload, and one below it for erasure. With one object missing from a listing,
it restored 156 of 32,260 bytes, revived a deleted stream and exited 0. It also paged with `start-after`, which needs an ordered listing.

| Option | Verdict |
|---|---|
| Require every referenced key | Merges replace keys after the list is written |
| Publish a list before every deletion | Exact, but a list of up to 19,000 keys for each merge |
| Name the gaps in the list, and publish before a deletion leaves a new one | Chosen. It replaces the list at the start of a round |
| Check the source before creating the cluster | One node would read every footer within one request |

Every other segment must now be in some object. The [heartbeat](bucket-ownership.md) holds each group's first uncommitted segment, which
reveals missing last objects at no further request. An overtaken upload now also fails the command, because it cannot be told from a loss.

## Copies of the cluster

A [copy](bucket-ownership.md) uploads under the same prefix, usually in later terms, which a restore preferred. The sweep after a claim only
narrowed that window. Separately, a restore took a missing heartbeat for a bucket of release 0.1, and exited 0 without a whole group.

| Option | Verdict |
|---|---|
| Fail until every group has swept after a claim | The cluster is lost by then, and the operator has nothing to choose from |
| Chain the objects by hashes in their footers | A new segment format. If the original's group is idle, the copy's object extends its chain |
| List the cluster's runs in the heartbeat | It grows with each start of a node, and is committed every 30 s |
| Each group publishes a reference list after a full restart | A LIST at each election, and a copy may write no list |
| One empty record for each run names its *branch*, and the heartbeat lists the branch's ancestors | Chosen: one PUT for each start of a node, and 10 bytes for each start of the whole cluster |

Keys already name their run, because attempt numbers start at a random value. Runs alone are not enough: after a rollback to snapshots, the
original's runs are ancestors, and also wrote discarded objects. So a later branch's object overrules any that it overlaps, and a group's
report in a later branch bounds what it took from its ancestors. Reports therefore carry the applied state, not the checkpoint's.

The bucket cannot tell a move from a drill on a stopped cluster. During the takeover delay, a heartbeat thus also keeps the previous
owner's progress, and the operator chooses. Catalog version 2, or any run record, shows that a heartbeat must exist.

## Concurrent copies

One object takes three round trips: its download, its upload and the check of the bucket. A group copied one at a time, so with over 200 small objects on a store of 300 to 500 ms it missed the
simulator's limit of 120 s, in about one seed in 400 of `archive-restore`. Since fa0cb9d1 it copies a batch of up to 16 objects concurrently, and commits them in order. A batch has one
reservation, and at most the size of a merged object. The scenario `small-object-restore` has 400 objects. It failed 3 of 3 seeds before, and passed 12 of 12 afterwards.

| Option | Verdict |
|---|---|
| A sliding window with a reservation for each object | Not built. The archiver runs between objects, needs the same memory, and fences earlier uploads, so it would deadlock with the window |
| Copy ahead, and download again for the index | Not built. It doubles the downloads |
| Batches of a fixed size | Not built. The archiver could then bound the local rows only to a batch's |
| **Batches that double from one object, and again after each pass of the archiver** | Built |

Concurrency adds a hazard. If an object is corrupt, the later ones of its batch are already uploaded. An operator who gives that object up can end the plan there, and the group then reuses
their segment IDs. A restore of the restored cluster took such a copy for the continuation of a stream. A resumed restore already published a reference list, and now fences its
earlier uploads first, which makes them orphans. `ignore_copy_of_object_that_a_later_attempt_has_omitted` fails without that fence.

## What remains

If the original erased bytes after the snapshot that a cluster was rolled back to, that cluster lacks objects. Until its sweep, a restore
uses the original's rewritten ones in their place. A snapshot with memory continues the original's branch.

A group reports progress only once its own restore has finished, so a heartbeat that lacks a group shows an unfinished source, which the
command refuses. A marker object for each group would show the same, for 3,072 more objects. Release 0.1 wrote no heartbeats.

A group that `cluster recover` started empty ignores its earlier objects after its first erasure round. They are not
deleted, because they may be the only copy. The same reason keeps the sweep out of earlier epochs.

The tests are in `crates/node/tests/lifecycle/restore.rs`. Three of them fail without these rules.

## Rules in detail

The [manual](../docs/recovery.md#cluster-restore) leaves out these details.

Stop the old cluster, start empty nodes with the same `object_store.*` settings, and run the command. Add
`--from CLUSTER_ID` if the bucket has several clusters. The new cluster has a new ID, the old group count, and any
number of nodes and `--replicas`. Each group answers 503 until it has copied its objects, and continues across restarts.
The old prefix is only read; delete it afterwards. If you abandon a restored cluster, keep its prefix until the next
restore has started, which then assigns other stream IDs. Each restore uses one of the 999 [epochs](../docs/recovery.md#cluster-recover),
above those of every restored cluster in the bucket.

| Data | After a restore |
|---|---|
| Changes after a group's last upload | Lost, deletions included: about `tiering.flush_interval`, or the length of a store outage |
| Bytes, offset tokens, content types, expiry settings, attributes, times of the last update, trims, deletions | Kept |
| `Stream-TTL` and retention | Start again, because no object records a read, a keep-alive or an outage. A stream under retention shows the restore as its last append |
| Open streams | Closed as `failed`, so that no offset is reused |
| Changes that a recovery discarded | Stay discarded, unless their group has uploaded nothing since, or the lost voters had already erased the bytes |
| Retries of stored appends | Get their original offset for a stream's first four producers; otherwise 409 |
| Feeds | Kept, without their events. Each partition starts again with a [gap](../docs/feeds.md#gaps) |
| Forks | Independent streams, which no longer accept their source's tokens |

A group waits for a missing, empty or corrupt object, and the command fails and names it. `--accept-loss` continues without
missing and empty objects; replace a corrupt one with an empty one. Streams then lose their bytes up to the gap's end, or from its
start if it is newer than the last heartbeat, and deleted streams can return. A missing heartbeat also needs
`--accept-loss`, and nothing then tells copies of the cluster apart. In a bucket that only release 0.1 has
used, only gaps between a group's last erasure round and its last object are noticed.

The command refuses a cluster whose own restore had not finished at its last heartbeat: restore from that cluster's
source, or accept the loss. It cannot tell if only release 0.1 has run that cluster.

If [copies of the cluster](../docs/deployment.md#the-bucket) have used the bucket, only the owner's objects are restored. If no copy has
claimed the bucket since, or the takeover delay had not passed, the command lists the candidates: choose one with
`--branch ID`. Each node logs its `branch_id` at its start. An object whose writer is unknown counts as missing, and the
error names the record that makes it count.

### A restore after a recovery

A restore follows the record in `<cluster ID>/recoveries/` from a group's last epoch back to its first. These cases need
`--accept-loss`:

| The error names | Cause | With `--accept-loss` |
|---|---|---|
| `recoveries/` | The record is missing, or has version 1 and two recoveries that may have used different survivors | Each epoch continues the previous one that has objects. To leave an epoch out, remove its objects and reference lists from a copy of the bucket |
| An object that may lack bytes | Lost voters may have rewritten it from objects that precede an earlier recovery or a restart of all nodes | The later object is used. To use the others, remove it from a copy of the bucket |
| An object to take bytes from | The lost voters had merged the survivor's objects into it | A stream that was used after the recovery keeps its final offset. Other discarded changes in that object return |

To get the earlier streams of a group that `cluster recover` started empty, restore a copy of the bucket without
`<cluster ID>/<epoch>/<group>/` and `<cluster ID>/references/<group>/`. That can bring deleted streams back. After a
recovery from copies, also remove `<cluster ID>/recoveries/`, and use `--accept-loss`. The streams can then have a drill's bytes.

A restore cannot do that by itself. A drill that empties a group leaves the same objects as a real recovery from copies. After the real one, clients have seen those streams
vanish and may have reused their names, and their deletions before it may be in no object.

`restore_earlier_streams_of_emptied_group_from_unchanged_bucket` in `crates/node/tests/lifecycle/restore/recoveries.rs` is expected to fail.
