# In a Cloudflare worker with a compatibility date before 2024-11-11, no write succeeded

**Found by** an independent tester (a model), with real processes.

**Cause.** The client passed `cache: "no-store"` with each lookup, for Firefox's sake. That runtime threw, and the client retried until its timeout.

**Fix.** It omits the option there. A node's answers to those requests are `no-store` or `private, no-cache` anyway.

**Test.** `a worker with an old compatibility date writes and reads` in `workerd.test.js`.
