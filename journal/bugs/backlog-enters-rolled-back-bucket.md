# Uploads that preceded the verdict `rolled_back` were lost

**Found by** an independent tester (a model), on real processes, in [f0f1394](rolled-back-bucket-accepted.md).

**How it showed.** The store returned from an outage on a backup, and some retried uploads reached it before the coordinator's listing. With the latest state, 3 to 7 of 60 streams were unreadable.

**Cause.** The nodes found those objects in the outdated bucket, and dropped their own copies during `rolled_back`.

**Fix** (968a403). In that state a node forgets its confirmations and makes no new ones, so the leader later uploads the missing objects again. A run also confirms nothing until its first announcement, or for 30 s.

**Cost.** Uploaded bytes stay on the disks in that state. A copy that is dropped before the verdict, with a `tiering.hot_retention` near zero or a full hot budget, is only in the outdated bucket;
copying the latest state into it, instead of switching back, keeps that object.

**Test.** `keep_hot_copies_of_uploads_to_rolled_back_bucket` in `crates/node/tests/lifecycle/ownership/rollback.rs` fails without the fix.

**Later.** fa9f819 [commits no such upload](rollback-without-coordinator.md), so no copy is dropped before the verdict.
