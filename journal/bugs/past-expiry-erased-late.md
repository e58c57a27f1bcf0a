# A stream created after its expiry was erased late

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a deadline of 40 s, its bytes were still stored after 77 s.

**Cause.** Its index row lay behind the cursor, which only every 64th pass resets.

**Fix** (5c622fc). The cursor is also reset after a 32nd of the deadline.

**Cost.** More full passes with deadlines below 34 hours. [Cursors that follow the checkpoints](past-expiry-has-late-event.md) have since replaced them.

**Tests.** `erase_stream_that_is_created_long_after_its_expiry` in `crates/tiering/tests/tiering/slow_store.rs` fails without the fix.
