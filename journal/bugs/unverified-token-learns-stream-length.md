# An invalid token learned whether a stream exists, and its length

**Found by** an independent tester (a model), on real processes. It was a regression of c9d9dd64, and was never released.

**How it showed.** During a mass reconnection, 3,000 requests with a forged token got no 503 for an absent stream, 431-966 for an offset before the tail, and about 1,750 for the exact tail.

**Cause.** A [watch](../reader-admission.md) freed its memory when it ended, which depends on the stream. A connection's full share of that budget refuses its next request.

**Fix** (1bece3b2). The charge stays until the request leaves the queue. The same tester noticed that the names of denied streams had an unkeyed hash, through which a client could observe a denial on another stream. The hash now has a key (fc09350b), which has no test. The tester's script then got 1,705-1,735 refusals in all three cases.

**What remains.** A denied early verification takes one signature's time, at most once in 10 s for each stream, and only if that stream has new bytes.

**Test.** `charge_a_forged_token_alike_on_active_and_idle_streams` in `crates/gateway` fails without the fix.
