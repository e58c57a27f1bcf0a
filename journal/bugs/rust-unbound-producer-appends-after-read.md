# A Rust producer appended after a read if its flush had timed out during its lookup

**Found by** an independent tester (a model), on real processes.

**How it showed.** The lookup waited at a paused node. The program cancelled the flush, read, and continued with a new producer: `one two three two `.

**Cause.** A producer without an incarnation had no settlement, but its background task sent the append when the lookup returned.

**Fix** (6f376e9). A failed or cancelled wait aborts an unbound producer's tasks, and invalidates their lookup. Yielding after the lookup was tried first, and let the second append overtake the first.

**Cost.** Such a producer refuses further bytes until `retry_append` succeeds.

**Test.** `send_no_append_after_a_flush_was_cancelled_during_the_lookup` in `crates/client/tests/retries.rs` fails without the fix.
