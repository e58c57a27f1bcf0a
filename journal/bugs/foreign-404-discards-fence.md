# A proxy's 404 discarded the fence of a failed producer

**Found by** an independent tester (a model), on real processes.

**How it showed.** A proxy had no route for a few seconds, while a paused node held an append. The continuation gave `one two three two `, in all three clients.

**Cause.** Any 400, 404 or 410 ended a fence, and in Rust any 4xx but 401.

**Fix** (6f376e9, 4324d47). Only a node's error code does.

**Cost.** The read gets the error of the proxy.

**Test.** The cases with 404 of the [tests of an expired token](expired-token-skips-fence.md) fail without the fix.
