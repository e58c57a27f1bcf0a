# A TTL fires while its reader's token waits for verification

**Status: open** for some requests. The case that was found is fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** While 14,000 readers connected with ES384 tokens, the readers of 20 streams with a TTL of 5 s all got 404 after about 10 s. Release 0.3 lost 9 of them.

**Cause.** Only an authorized request pauses a stream's timers, because anybody could otherwise keep a stream alive. Idle tails go [last](../reader-admission.md).

**Fix** (1bece3b2). A tail of a stream whose TTL is below 2 minutes is verified early, like that of an active stream.

**Cost.** Such idle tails compete with active ones. If all streams have so short a TTL, no reader goes first.

**What remains.** This follows from the code, and has no test. A timer can still fire while a request waits behind other early verifications, or if its TTL is longer but nearly over. So it can for a write or a
catch-up read whose token is refused, and for the items of a multi-tail request after the 16th.

**Test.** `report_an_idle_stream_whose_ttl_could_fire_during_the_wait` in `crates/router` fails without the fix.
