# A router's session could hold megabytes that no budget counted

**Found by** an independent tester (a model), by reading. It was not shown on real processes.

**Cause.** A session kept up to 4,096 outcomes, each with a content type or two names of up to 1 KiB. The row cache counted only their fixed size.

**Fix** (8440bd0). A session keeps at most 1 MiB of such text, and the cache counts it. Entries of earlier releases apply under the old limit.

**Cost.** A router's retry of a request whose outcome was dropped gets 504, as it did beyond 4,096 outcomes.

**Test.** `bound_the_bytes_of_a_session_except_in_entries_of_earlier_releases` in `crates/streams/tests/state_machine/sessions.rs` fails without the fix.
