# Uploads to a rolled-back bucket were committed without a verdict

**Found by** a developer (a model), as the remainder of [two](coordinator-hides-rollback.md) [fixes](backlog-enters-rolled-back-bucket.md). This file was written afterwards, from the commit.

**How it showed.** Without a coordinator, or before its verdict, nodes uploaded to the outdated bucket and dropped their copies. The bucket's latest state then lacked those bytes.

**Cause.** Only the coordinator compared the bucket with the last heartbeat.

**Fix** (fa9f819). Each node looks for that heartbeat after each upload and before each deletion. Without a coordinator, peers exchange their last heartbeats.

**Cost.** One HEAD for each upload and each batch of deletions.

**Tests.** `detect_rollback_without_coordinator` and `commit_no_upload_to_rolled_back_bucket_before_verdict` pass. There is no record of a run without the fix.
