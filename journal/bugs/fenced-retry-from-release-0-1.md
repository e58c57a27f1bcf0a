**Status: open.**

# A fenced retry gets no offset if its epoch ended under release 0.1

**Found by** an independent tester (a model).

**How it shows.** Under release 0.1, a producer appends in epochs 0 and 1. After the upgrade, the retry of the first append gets 403 without `Stream-Next-Offset`. No byte is lost or repeated.
The manual names the exception, which also covers epochs that ended before a restore.

**Cause.** Release 0.1 [dropped an ended epoch's receipt index](fenced-retry-lacks-offset.md). The receipts are still in their segments.

**Why it is open.** No fix was built. A fenced request whose epoch has no page row could search all of its stream's segments. But a current writer that was fenced before its first append has no page row
either, and must not wait for the bucket. No row or header records which streams predate the upgrade.

**Left to try.** Record the last stream ID at the activation of a cluster version, and search only for older streams. Or rebuild the missing page rows in the background, from the objects' receipts.

**Test.** `return_offset_of_retry_whose_epoch_ended_under_release_0_1` in `crates/streams/tests/state_machine/versions.rs` is expected to fail.
