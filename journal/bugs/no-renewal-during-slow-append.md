# A writer timeout fired during a slow append inside `with` or `pipeFrom`

**Found by** an independent tester (a model).

**How it showed.** Python uploaded 3 MB at 200 KB/s as its first value. The stream had a writer timeout of 5 s, and was closed as `failed`.

**Cause.** Python's renewal waited for the first append, which settles the incarnation. TypeScript sent no renewal beside a pending append, and both
stopped renewing before their last flush.

**Fix** (290cad6). Both renew until the last value is acknowledged. TypeScript does so beside a pending append after a quarter of the writer timeout,
or after 2.5 s if its handle has not created the stream.

**Cost.** One renewal for each such interval in which a producer gets no acknowledgement.

**Tests.** `test_renew_during_slow_first_append` in `clients/python/tests/test_renewal.py` and "renews the writer timeout during a slow append" in
`clients/typescript/test/client.test.js` fail without it.
