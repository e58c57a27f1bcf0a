# On a nearly full disk that holds the bucket, one rewrite holds up its group's erasure (open)

**Found by** a developer (a model), as the remainder of [an earlier fix](erasure-fills-local-disk.md), and reproduced on simulated time.

**How it shows.** With 8 MiB free, a group erased nothing of a wholly deleted object in 30 s, because an earlier, mostly live object also had a deleted stream. It finished once space was freed.
Objects have at most 32 MiB, so this needs less than 104 MiB of free space. The node refuses appends long before that.

**Cause.** An object is copied before its input is deleted, and a round's progress is one position, so its objects commit in order.

**Not fixed.** An object whose live bytes do not fit cannot be erased at all. The others could pass it, but in the round's last phase that means starting a second round before the first has ended.
The order of the phases is what keeps a restore from reviving a deleted stream, so that was not built for a delay.

**Test.** `erase_deleted_object_behind_mostly_live_one_on_nearly_full_disk` in `crates/node/tests/lifecycle/disk_faults.rs` is expected to fail.

**Two related leads are no bugs.**

- A snapshot that does not fit on a follower waits for space. The replica needs those bytes, and [other groups continue](full-follower-refuses-needed-snapshot.md).
- A hot file whose copy does not fit has no timer. Every checkpoint computes the timers again, and the file's live fragments cause one when they are uploaded or trimmed. So it waits only on a node that
  takes no writes while the store is down, and such a node neither needs the space nor promises erasure.
