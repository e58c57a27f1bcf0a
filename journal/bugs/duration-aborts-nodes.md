# One duration aborted every node

**Found by** an independent tester (a model), on real processes.

**How it showed.** A feed with the retention `18446744073709551615s 1000ms` aborted the node, and the command then tried the other two. `cluster set` did the same.

**Cause.** `humantime` 2.4 carries nanoseconds into seconds only above 10^9. At exactly 10^9, `Duration::new` overflows and panics. No later version exists.

**Fix** (be655665). Every duration in a request, a setting or a command goes through `parse_duration` in `crates/text`. It gives the library one term at a time, which cannot overflow,
and saturates at 1,000 years, so that no caller's deadline can overflow either. A limit on the digits was rejected, because enough terms reach any sum.

**Test.** `refuse_duration_that_overflows_in_its_last_term` in `crates/cli/tests/cluster/user_text.rs` fails without the fix.
