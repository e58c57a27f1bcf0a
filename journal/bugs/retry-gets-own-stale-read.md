# A Rust producer's retry got `stale_read` for its own append

**Found by** an independent tester (a model).

**How it showed.** A proxy's copy of a refused first append was stored, and a new producer got `stale_read`. So did the first producer's `retry_append`, permanently.

**Cause.** Since ebe1dd4c, the record of the copy stays until a read. Every attempt of sequence number 0 checked it.

**Fix** (32e2ebe2). A producer checks once, before it first sends an append, and keeps the result under a new random ID.

**Cost.** None.

**Test.** `retry_the_append_that_has_caused_a_stale_read` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix.
