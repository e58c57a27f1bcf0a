# An asynchronous endpoint check counted as a permission

**Found by** an independent tester (a model), by reading.

**How it showed.** With `isNodeAllowed: async () => false`, the client sent its token to the node. Python's `is_endpoint_allowed` did the same.

**Cause.** A promise or a coroutine is truthy.

**Fix** (7986d0c). Both clients take it for a refusal.

**Tests.** "takes a promise from isNodeAllowed for a refusal" in `clients/typescript/test/batching.test.js` and
`test_take_coroutine_from_endpoint_check_for_refusal` in `clients/python/tests/test_routing.py` fail without it.
