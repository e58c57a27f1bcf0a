# Without bulk deletions, a long delete queue never advances on a slow store

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** `AWS_DISABLE_BULK_DELETE=true`, as `journal/store-errors.md` advises; a store latency of 2 s; 370 due objects in one group's queue. From the code, a full batch of 1,000 needs only 0.6 s.

**Expected.** The queue drains, if slowly.

**Observed.** After 80 s, 78-80 of about 380 objects remain, and no queue entry is completed. More than 600 DELETEs went to the same 300 keys. The remaining keys were never
requested. With 1.5 s and 480 objects, 1,140 DELETEs went to 400 keys (one run).

**Frequency.** 4 of 4. Control, with bulk deletions at the same latency: 0 of 5.

**Cause.** `crates/tiering/src/bucket.rs` gives one timeout of 30 s to up to 1,000 keys, which `object_store` deletes 20 at a time.
`crates/tiering/src/maintenance/deletion.rs` records progress only for the whole batch, so each attempt starts at the first key again, and ends at the same one.

**Fix** (10421bb3, 1017743c). A request that fails still completes the leading keys that it has deleted. A request that takes over 15 s halves the node's batch, down to 16 keys, because a bulk deletion reports nothing before its end.
The delete queue, the sweep, the reference lists and the archive's tables share that code. Each request keeps its timeout of 30 s, because the right to delete is verified before each one.

Halving alone was tried first. The tester's script still failed: the smaller batches repeated the deleted keys, and the queue advanced only after the last of them.

**Test.** `drain_delete_queue_that_exceeds_the_timeout_of_a_request` in `crates/tiering/tests/tiering/erasure_rounds.rs` fails without the fix. With it, the script's queue drained, and 399 DELETEs went to 379 keys, in one run.

**What remains.** A key that the store never deletes, such as a locked object, stops the queue at that key. The erasure round waits for the queue, so the group erases no later
deletion either. `erase_later_deletion_behind_object_that_the_store_never_deletes` shows that, and is expected to fail.

| Option, only reasoned about | Why not |
|---|---|
| Delete the keys behind it without completing them | Frees their space, but the round still waits, and no later one starts |
| Complete the entry, and leave the object to the sweep | The round's own sweep fails at the same key |
| End the round anyway | It removes the markers and counts the bytes as erased, although the bucket has them |

A fix needs rounds that keep the markers and the count of such an object, which changes the replicated state.
