# On a nearly full disk that holds the bucket, one rewrite held up its group's erasure

**Found by** a developer (a model), as the remainder of [an earlier fix](erasure-fills-local-disk.md), and reproduced on simulated time.

**How it showed.** With 8 MiB free, a group erased nothing of a wholly deleted object in 30 s, because an earlier, mostly live object also had a deleted stream. It finished once space was freed.
Objects have at most 32 MiB, so this needs less than 104 MiB of free space. The node refuses appends long before that.

**Cause.** An object is copied before its input is deleted, and a round's progress is one position, so its objects commit in order.

**Fix** (eb19993). When a round fails for space, a separate pass removes the content of all uploaded tombstones from each object whose rewrite fits, also for deletions after the round's start.
It keeps the deletion markers and the round's progress, so the order of the phases, which keeps a restore from reviving a stream, is unchanged. It runs only with an empty delete queue, so that it
cannot keep taking the space that the round needs.

**Cost.** While the disk stays full, each such pass again reads and encodes the objects that do not fit, within `tiering.compaction_rate`.

**What no fix can change.** Objects are immutable, so removed bytes beside live ones that do not fit on the disk wait for space. The group's deletion markers wait with them.

**Tests.** `erase_deleted_object_behind_mostly_live_one_on_nearly_full_disk` and `erase_later_deletion_while_a_round_waits_for_disk_space` in `crates/node/tests/lifecycle/disk_faults.rs`
fail without it. It was not run on real processes.

**Two related leads are no bugs.**

- A snapshot that does not fit on a follower waits for space. The replica needs those bytes, and [other groups continue](full-follower-refuses-needed-snapshot.md).
- A hot file whose copy does not fit has no timer. Every checkpoint computes the timers again, and the file's live fragments cause one when they are uploaded or trimmed. So it waits only on a node that
  takes no writes while the store is down, and such a node neither needs the space nor promises erasure.

**Open case.** It has no test that is expected to fail.
