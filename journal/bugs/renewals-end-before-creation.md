# A producer that started before its stream's creation never renewed the writer timeout

**Found by** an independent tester (a model), with real processes.

**How it showed.** A Python worker entered `with`, and another client created the stream a second later. During a tool call, the stream was closed as `failed`.

**Cause.** The first check got 404, which the renewer took as final. TypeScript's probe even failed the producer.

**Fix.** An absence is final only for a producer that already has an incarnation. Rust has no automatic renewals.

**Cost.** Such a producer checks four times a second in Python, and once in TypeScript, until the stream exists.

**Tests.** `test_renew_stream_that_is_created_inside_block`, and `an idle producer waits for the creation of its stream` in `retries.test.js`.
