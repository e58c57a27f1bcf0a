# A deletion succeeded although the stream stayed readable

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a wrong path in the endpoint, or a proxy's own 404, `delete` returned in TypeScript and Python, and `tailwater purge` exited with 0. The clients of de4f570 failed.

**Cause.** The lookup took every 404 for the answer of an older node about a free name. Metadata requests had the same mistake, and reported a missing stream.

**Fix** (4324d47). A stream is absent only with the code `stream_not_found`, `stream_soft_deleted` or `stream_recreated`. A lookup has no such answer.

**Cost.** The clients need nodes of this release, because an earlier node's answer to a `HEAD` has no code.

**Test.** `take_no_proxy_404_for_a_missing_stream` in `crates/client/tests/retries.rs`, "a wrong path or a proxy's 404 is not a missing stream" in `clients/typescript/test/incarnations.test.js` and
`test_fail_at_endpoint_with_wrong_path` in `clients/python/tests/test_incarnations.py` fail without the fix.
