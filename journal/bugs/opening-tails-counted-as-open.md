# `tailwater_http_tails` counted tails that were still opening

**Found by** a test that failed on a busy machine.

**How it showed.** The test waited for the metric and then deleted its stream, so a tail that was still opening got 410.

**Cause.** The metric counted a tail from the start of its opening.

**Fix** (b04ec47). It counts only open tails. 8e73609 had [weakened the test](../test-changes.md#the-test-of-waiting-readers) instead, which is undone.

**Test.** `release_waiting_readers_on_deletion_soft_deletion_and_expiry`, which failed only sometimes without the fix.
