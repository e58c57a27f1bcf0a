# Copies and recoveries that still lose appends

**Status:** since e1f546e8, [a fingerprint reveals](../copied-directories.md) copied files. The remaining cases below need a snapshot that preserves it, or an operator's command. A recovered copy [deletes nothing](../outdated-state.md) until `tiering.accepted_epoch`.

**Found by** earlier reviews by models, which called all of these cases undetectable. A model that did not write that argument checked it case by
case. Each case below has an expected failure in `crates/node/tests/lifecycle/ownership/undetected.rs`.

## What could be closed

| Claim | Result |
|---|---|
| Old machines that restart without the bucket look like a crash in an outage | True, but such a crash [can wait](old-machines-serve-without-bucket.md) |
| Snapshots as new as the last heartbeat look like a power loss | False for those that [lack a published position](snapshots-newer-than-heartbeat.md) |
| A running majority never learns of a recovery | False [once it reaches the bucket](old-voters-serve-after-recovery.md) |
| The upgrade can miss a copy that runs release 0.1 | [Narrowed](upgrade-samples-64-groups.md). A claim [searches all objects](legacy-search-ends-early.md) |

## What cannot

A node decides from its memory, its disk, its peers' messages and the bucket's answers. If two executions agree in all four, it acts alike in both.
Each row pairs the harmful execution with one in which the system must act as it does.

| Harmful execution | Identical required one | Why they agree |
|---|---|---|
| Old machines keep running, cut off from the bucket and from their successors, and acknowledge appends | A cluster accepts appends during an outage of the store | Copying a disk changes nothing on its machine. A lease from the bucket would stop the required execution too |
| Snapshots of all disks start, and the original has written nothing to the bucket since they were taken. They reuse its later offsets | All machines lose power at the time of the snapshots, and return | The disks and the bucket are equal. An append would have to wait for a PUT, which an outage forbids |
| Those snapshots delete the original's objects after `tiering.takeover_delay` | The cluster that lost power erases by its deadline | The same. A longer delay moves the loss, and postpones erasure |
| `cluster claim-bucket` runs on a copy beside an idle cluster of release 0.1 | It runs after that cluster has moved | An idle 0.1 cluster sends no request to the bucket, and its code cannot change |
| `cluster recover` runs on a copy of one node while the original is stopped, which is fenced afterwards | The other nodes were lost, the survivor moved, and its old machine returns with them | The recovered cluster has told clients that each stream is closed, so the old voters must not append. The original keeps its logs, and a second recovery returns its committed bytes |
| A recovery cuts an acknowledged append that the survivor holds without knowing of its commit | The lost majority replaced that entry, and clients read other bytes at its offset | The survivor's log is equal in both. A leader would have to make each commit durable on every voter before its answer, so one dead node would stop all appends. The entry is exported instead. The window is [now under a second](idle-group-records-no-commit.md) |
| A snapshot with the machines' memory deletes an upload that the original has committed since its last heartbeat | The cluster pauses, and the leader crashes before the commit. Erasure must delete the upload | Memory, disks and bucket are equal, because a commit writes nothing to the bucket. The original now normally [keeps its local copy until a heartbeat](memory-snapshot-shares-session.md), and repeats the upload |

The first two rows also cover a survivor of a recovery whose disk was rolled back to a point after its last published position.

The second row could be turned into a refusal, by making every power loss of all nodes wait for an operator. That was rejected: the operator would
have no evidence either, and the documented return after a power loss would end.

The second row lasts until the original's next write that reveals a snapshot: a heartbeat, or the positions of a majority of some group. Each node publishes its position every 5 s times the number of nodes,
so a large cluster relies on heartbeats. Those followed an upload after up to half a flush interval, or 30 s by default, and now do after 5 s. With many groups, some group is always uploading, so the window is about 6 s
instead of 31 s (calculated). A small cluster with few uploads keeps the 15 s of its positions. That costs a calculated $21 a month on 48 nodes. `write_heartbeat_within_seconds_of_upload` fails without the change.

Commit indexes in the positions were not built. The cluster publishes one position in 5 s, so they would give the same window. They also need a new format, and one position of an interrupted drill would keep its original from
electing leaders after a power loss.

## What is open without a proof

- **A snapshot with the machines' memory** is a paused cluster until it reads the bucket, so the first row above covers its appends. It now
  [stops at its next listing or heartbeat](memory-snapshot-shares-session.md). Until then it can delete uploads that no heartbeat follows, as the last row shows.
  `refuse_appends_on_memory_snapshot_before_it_reads_bucket` and `keep_upload_that_no_heartbeat_follows_beside_memory_snapshot` are expected to fail.
- **Copies that reach the original's nodes** [no longer delete](reachable-copy-deletes-objects.md), and [get no permit beside a running original](copy-gets-permit-beside-original.md). One that takes the place of a stopped node does, and the copies acknowledge appends after they have split off.
  Until the original answers in the bucket, that looks to each copy like a reboot beside running peers that then rebooted too.

Developers (models) built five prototypes against those two cases, and ran them on in-memory nodes. None is in the code.

| Attempt | Result |
|---|---|
| A node stops deleting once it lists a key of its own run and term that it has not allocated | It keeps the object in the expected failure, which sweeps every 100 ms. With sweeps every 30 s, the object is deleted: the copy's counter has passed the key, which then looks like its own failed upload. The default is 10 minutes |
| A `contested` cluster drops its permit | The offset is reused all the same. It would also stop a running cluster beside a drill |
| A node passes its permit on only once it has no unverified replica | The offset is reused all the same |
| The directory check of unverified replicas ends only once the coordinator's first heartbeat has stayed unanswered | The copy acknowledges nothing, but 15 other lifecycle tests fail. In nine, `cluster recover` refuses, because it waits for that check. Others lack the leaders that they need, as in a `contested` cluster |
| Unverified replicas of stream groups only vote as lost until then, which `cluster recover` ignores | The offset is not reused, and no recovery refuses. But in six other lifecycle tests, groups get no leader or a step never happens: in a `contested` cluster, and where the metadata group has no leader |

The last one closes the case, at the price of making every unanimous election depend on the metadata group and on an uncontested bucket. A drill on the cluster's bucket would then keep a rebooted majority
of the original from serving. A paused original would still go unnoticed.
