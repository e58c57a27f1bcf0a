# A refused Rust retry disables `stale_read`

**Found by** an independent tester (a model).

**How it showed.** An append with an explicit ID got 503 while a proxy held a copy. The process read the stream, and `retry_append` got another 503. The copy was then stored,
and a new producer in the same task stored the value again instead of failing with `stale_read`.

**Cause.** `acknowledge_while` withdraws the `RefusedAppend` before the retry. Its failure registers a new one, without `precedes_read` and `stale_readers`.

**Fix** (88954b4). The new record inherits both from the withdrawn one. The Python and TypeScript producers have no such retry after a failure.

**Cost.** The next producer fences the failed one, as it does without the retry.

**Test.** `report_a_stale_read_after_a_refused_retry` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix.
