# A refused connection kept readers without a write token from a stream

**Found by** an independent tester (a model), on real processes, in [4324d47](expired-token-skips-fence.md).

**How it showed.** An append got `ECONNREFUSED`, and then 401. The process's later reads with a read token failed, although no node had the append.

**Cause.** TypeScript and Python took every network error for an unknown outcome, and registered a fence that no token allowed.

**Fix** (d1a0f02). A failure to connect is a refusal, as in Rust. That does not hold with a custom `fetch` or `http_client`, which can have repeated the request.

**Cost.** None.

**Test.** "a refused connection needs no fence" in `clients/typescript/test/incarnations.test.js` and `test_require_no_fence_after_refused_connection` in
`clients/python/tests/test_incarnations.py` fail without the fix.
