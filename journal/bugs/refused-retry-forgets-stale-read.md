# A refused Rust retry disables `stale_read`

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** An append with an explicit ID got 503 while a proxy held a copy. The process read the stream, and `retry_append` got another 503. The copy was then stored,
and a new producer in the same task stored the value again instead of failing with `stale_read`.

**Cause.** `acknowledge_while` withdraws the `RefusedAppend` before the retry. Its failure registers a new one, without `precedes_read` and `stale_readers`.

**Fix.** None has been tried.

**Test.** `report_a_stale_read_after_a_refused_retry` in `crates/cli/tests/cluster/late_attempts.rs` is expected to fail. `report_a_stale_read_without_a_retry` passes.
