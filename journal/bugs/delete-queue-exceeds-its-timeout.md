# Without bulk deletions, a long delete queue never advances on a slow store

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** `AWS_DISABLE_BULK_DELETE=true`, as `journal/store-errors.md` advises; a store latency of 2 s; 370 due objects in one group's queue. From the code, a full batch of 1,000 needs only 0.6 s.

**Expected.** The queue drains, if slowly.

**Observed.** After 80 s, 78-80 of about 380 objects remain, and no queue entry is completed. More than 600 DELETEs went to the same 300 keys. The remaining keys were never
requested. With 1.5 s and 480 objects, 1,140 DELETEs went to 400 keys (one run).

**Frequency.** 4 of 4. Control, with bulk deletions at the same latency: 0 of 5.

**Cause.** `crates/tiering/src/bucket.rs` gives one timeout of 30 s to up to 1,000 keys, which `object_store` deletes 20 at a time.
`crates/tiering/src/maintenance/deletion.rs` records progress only for the whole batch, so each attempt starts at the first key again, and ends at the same one.

**Elsewhere (not tested).** A bulk deletion that takes over 30 s; one key that always fails, such as a locked object; the archive's `collection.rs`, with up to 512 tables per call.

**Test.** [`delete_queue_exceeds_its_timeout.py`](../../tests/known-bugs/slow/delete_queue_exceeds_its_timeout.py) is expected to fail. The bug showed in its one run at f07b3f41: 80 of 380 objects remained, and 640 DELETEs went to 300 keys.
