# The check of the bucket halved the rate of uploads

**Found by** the simulator, with seed 1500031972 at a38d98b.

**How it showed.** Two minutes after the faults, a leader still had 90 unsaved bytes.

**Cause.** The first guess, a change that no checkpoint captures, was wrong. The bytes were the rows of the latest upload, because the backlog had not drained. The seed allows one upload at a time,
and since [fa9f819](backlog-enters-rolled-back-bucket.md) an upload kept its permits during the HEAD that follows it.

**Fix** (26af6b1). The permits and the object's memory are released after the PUT. The commit still waits for the check.

**Cost.** More uploads can be waiting for their check when it fails, at most 8 for each group. They become orphans.

**Test.** `start_next_upload_while_the_bucket_is_verified` in `crates/tiering/tests/tiering/upload.rs` fails without it. The fix changes the seed's history, so it was also enabled only after
the first 110 uploads, when the faults end. The rate rose from 2.2 to 4.8 uploads a second, and the seed passed.
