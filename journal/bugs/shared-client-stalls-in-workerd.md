# One TypeScript client for all requests stalled in Cloudflare's runtime

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** In `workerd`, the client sent no request and ended with `RetryTimeoutError`. With that worked around, 20 of 30 overlapping
responses were incomplete, and none of the next 30 requests succeeded.

**Causes.** That runtime's `fetch` refuses `redirect: "error"`. It also cancels the timers and I/O of an incoming request when that ends, and
never settles their promises. Five things made one request wait for another's work: the batch queues, the limits of concurrent requests, the
shared timers of idle producers, a handle's pending token request, and a deletion's wait for other producers' lookups.

**Fix.** The client asks for `redirect: "manual"`, and refuses redirects itself. `CAN_SHARE_WORK` turns all five off in that runtime.

**Rejected.** Advising a client for each request would leave a silent truncation for anyone who misses the advice. A transport for each stream
handle needs one change instead of five, but fails in the same way if requests share a handle, such as that of a log stream.

**Cost.** There, each append is a request of its own. A producer whose lookup is overtaken by a deletion and a creation binds to the new stream, as one
in another process does. A failed producer's background fence may never be sent, but each later read of the process still sends it first.

**Test.** `clients/typescript/test/workerd.test.js` runs the real runtime. With only the first cause fixed, its three cases fail.
