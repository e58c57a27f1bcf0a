# Two coordinators from one memory snapshot both owned the bucket

**Found by** an earlier review by a model, by reasoning. It was shown only on the coordinator's decision code, not on virtual machines.

**How it showed.** Both copies wrote the same heartbeat keys, and each took the other's for its own. If one was ahead, the other was only `contested`, and went on uploading under the same object keys.

**Cause.** A heartbeat's key derived only from the coordinator's memory.

**Fix** (f0f1394). The low 24 bits of each sequence number come from the operating system, whose generator is reseeded if the hypervisor reports a new generation of the machine.
A coordinator that finds a later heartbeat of its own session is `superseded`. A new session for each heartbeat was rejected, because every node checks and saves each session.

**Cost.** The copy that stops can be the original.

**Second fix** (fa9f819). Uploads are create-only, and a node looks for its last heartbeat before each deletion. A store that refuses `If-None-Match` costs one failed upload
in each run, and a HEAD before each later one. `overwrite_nothing_in_memory_snapshot` and `delete_nothing_in_memory_snapshot_from_before_last_heartbeat` pass. There is no record of a run without that fix.

**Third fix.** The copy can still delete an upload that no heartbeat follows, but the original no longer loses it. A node looks for an object, and so may trim its segments, only once a heartbeat has reported the commit.
If the copy deletes the object before that heartbeat, the lookup misses it, and the leader uploads it again. After it, the copy's check finds the heartbeat. Before, the lookup followed the commit at once, and the trim
ten minutes later relied on it. This is the first option below, with its two objections answered differently: a node does not wait while it needs space, is cut off from the store, or has heard no coordinator for 30 s, and
never for over two minutes. The race of a late DELETE stays.

That costs each node one GET for each heartbeat, and a trim or the discovery of a missing object about 7 s. The first version also waited without a coordinator, and failed `detect_rollback_without_coordinator`.
`repair_upload_that_memory_snapshot_deletes_before_next_heartbeat` fails without the fix. It deletes the object itself, because two runs of one test cannot share a bucket at the same time.

**What remains.** The copy [reuses offsets](undetectable-copies.md). Its deletion loses bytes if the original did not wait, or if the DELETE arrives after both the heartbeat and the lookup, although its check preceded them.
`keep_upload_that_no_heartbeat_follows_beside_memory_snapshot` shows the deletion itself, and is still expected to fail.

**Fourth fix** (5fdf88ae), for merged objects. An independent tester (a model) deleted fresh objects under load, with a script in place of a resumed snapshot. With merges, streams became unreadable in 2 of 2 runs
(503 `storage_unavailable`). Without merges, 93 deletions lost no byte, but neither did they before the third fix, so that run does not show its gain. A merged object can have no local copy to upload again. Its inputs
stay in the delete queue while it is missing, but no repair used them. The leader now merges them again, and commits the result under a new key if its size and footer checksum equal the missing object's.

That costs a HEAD and a GET for each queued object of the group, in a pass that finds a merged object missing. `repeat_merge_whose_output_memory_snapshot_deletes` fails without the fix. In one run each on real processes, with the merges deleted and the nodes restarted, 24 of 24 streams still answered 503 after 40 s before the fix, and were all readable after 5 s with it.
No real snapshot was run. Two tests of the delete queue now also delete one input, so that their merge stays missing.

**The output of an erasure is not repaired.** Its inputs still have the erased bytes. Without the comparison, the same repair uploaded those again, in `repeat_erasure_whose_output_memory_snapshot_deletes`,
which is expected to fail. The inputs stay in the bucket. Applying the round's tombstones to them again was not tried. Nor is a merge repaired that another release has encoded differently.

**Why the deletion stays.** Take the snapshot while an upload is uncommitted. In the original, the leader commits it, and the nodes trim its segments. In the copy,
the leader crashes first, so the object is an orphan, which erasure must delete by its deadline. The copy's memory, disks and bucket equal those of a single cluster
with that crash. So the original must write to the bucket between the commit and the trim, and the store must order that write against the deletion. Only the first of these options was built:

| Option | Objection |
|---|---|
| Trim only uploads that a heartbeat has followed | Trims would need the metadata group, so appends would stop at the hot budget without it. It is also unsound: the copy's DELETE can arrive after its check, the heartbeat and the trim |
| Random keys, and a log entry for each key before its upload, so that a copy deletes only keys from its own log | The upload in the argument has that entry in both logs. It narrows the loss, and costs a commit for each upload |
| A create-only record for each object, which either the trim or the deletion wins | Sound, and needs no metadata group. It doubles the PUTs, and the records can never be deleted, because a snapshot can be resumed at any time. The copy can also win and stop the original's trims |
| One such log of records for the cluster, which gates all trims and deletions | Sound and cheap, but it replaces the ownership protocol, and trims would need the metadata group |
| Delete no orphans | Erased bytes would stay in them, which breaks the promise of erasure |

**Test.** `supersede_one_of_two_coordinators_with_the_same_memory` in `crates/tiering/src/ownership/arbiter.rs`. Its steps were an expected failure before.
