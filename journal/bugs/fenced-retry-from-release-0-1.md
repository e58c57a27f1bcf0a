# A fenced retry got no offset if its epoch had ended under release 0.1, or before a restore

**Found by** an independent tester (a model).

**How it showed.** Under release 0.1, a producer appended in epochs 0 and 1. After the upgrade, the retry of the first append got 403 without `Stream-Next-Offset`, which means that it was not stored.
No byte was lost or repeated. The manual named the exception.

**Cause.** Release 0.1 [dropped an ended epoch's receipt index](fenced-retry-lacks-offset.md), and a restore rebuilds only that of each producer's last epoch. The receipts are still in their segments.

**Fix.** If the epoch has no last page row, the leader scans the stream's segments for the receipt. It keeps the result, so a scan that outlasts its request answers the next attempt.
A writer that was fenced before its first append has no page row either, and should not wait for the bucket. So cluster version 8 records the last stream ID at its activation and in a restore, and later streams are never scanned.

| Not chosen | Why |
|---|---|
| Scan in every stream | It needs no format. But a client that fences its first append would read each object of a long stream, in every cluster |
| Scan only in clusters with the placement of release 0.1 | The builds up to de4f570 have the later placement, and dropped the index too |
| Rebuild the page rows in the background | It reads the whole bucket after each upgrade, for a rare request |

**Cost.** A field in the group header. In a stream from before cluster version 8 or from a restore, a fenced request of an epoch without appends reads the footer and receipts of each of its objects.
It gets 503 instead of 403 while the bucket is unreachable. An append's path is unchanged.

**Tests.** `return_offset_of_retry_whose_epoch_ended_under_release_0_1` in `crates/tiering/tests/tiering/read.rs` and `restore_receipts_beside_producer_with_many_epochs` in `crates/node/tests/lifecycle/restore.rs`
fail without the fix. `scan_bucket_only_for_epoch_without_index_in_stream_from_before_upgrade` covers the limits of the scan.
