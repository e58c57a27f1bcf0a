# One refused renewal ended all renewals of a live producer

**Found by** an independent tester (a model), on real processes in Python, and by reading in TypeScript.

**How it showed.** A token was replaced 2 s after its expiry, during a tool call inside a `with` block. The writer timeout closed the stream as `failed`.

**Cause.** Python took every refusal of a renewal for the end of the stream. TypeScript took every 400 for a cluster without renewals. Rust sends none.

**Fix** (3cacf66). Python stops only if the stream is closed or gone, or the client is closed. After a 400 without a node's error code, TypeScript sends one `HEAD`, and renews again.

**Cost.** A renewal that is always refused is repeated at its usual interval.

**Tests.** `test_renew_after_refused_renewal` in `clients/python/tests/test_renewal.py` and "renews the writer timeout after a refused renewal" in
`clients/typescript/test/client.test.js` fail without the fix. The tester's script passes.
