# A listing showed a tail that a failed producer's append then moved

**Found by** an independent tester (a model), by reading. The tests below reproduce it on real nodes.

**How it showed.** After a producer's failure, a listing in the same process returned the stream's tail. The delayed append was stored afterwards, so a continuation from that tail would repeat it.

**Cause.** Reads and metadata requests completed the process's fences, but listings did not, in all three clients.

**Fix** (d839aac). Each page first completes the fences of the names with its prefix.

**Cost.** A listing waits or fails while a read of one of those streams would.

**Tests.** "a listing fences a producer" in `clients/typescript/test/incarnations.test.js`, `test_fence_failed_producer_before_listing` in `clients/python/tests/test_incarnations.py` and
`settle_a_failed_producer_before_a_listing` in `crates/cli/tests/cluster/late_attempts.rs` fail without the fix.
