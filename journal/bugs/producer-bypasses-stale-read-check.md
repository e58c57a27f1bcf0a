# A producer could bypass the check for a stale read

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** After a read without a fence, a TypeScript successor whose `signal` was read stored `AA`. In TypeScript and Python, so could one whose fence a proxy refused.

**Cause.** The closure probe bound the producer while its fence was pending, and the check omitted a fence that was still pending.

**Fix** (e9cb923). The probe binds only without pending fences, and a producer must complete them.

**Cost.** A producer fails if its fence is refused.

**Tests.** "a probe binds no producer before its stale_read" and "no producer follows a skipped fence that a proxy refuses" in `clients/typescript/test/incarnations.test.js`, and `test_refuse_producer_after_skipped_fence_that_proxy_refuses` in `clients/python/tests/test_incarnations.py` fail without the fix.
