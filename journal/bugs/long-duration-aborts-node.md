# An enormous duration setting aborted the node

**Found by** an independent tester (a model).

**How it showed.** With 2^64-1 seconds for `http.long_poll_timeout` or `http.sse_rotation_interval`, the first live read ended the process.

**Cause.** Adding it to the clock overflowed.

**Fix** (9075122). Every duration setting counts as at most 100 years.

**Tests.** `keep_deadline_of_longest_duration_in_range` in `crates/server/src/settings/raw_values.rs` fails without it.
