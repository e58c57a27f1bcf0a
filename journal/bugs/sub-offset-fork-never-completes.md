# A fork with a large JSON sub-offset got 504 for ever

**Found by** an independent tester (a model).

**How it showed.** Counting 80,000 cold messages took longer than the request's deadline, in every attempt.

**Cause.** A regression of 2be3ed4. Each attempt counted from the start, 64 KiB at a time.

**Fix** (82e9826). Pages grow to 1 MiB, and each router keeps the positions of its last 64 counts.

**Tests.** `continue_count_of_sub_offset_messages_when_fork_is_repeated` in `crates/gateway/tests/http/deadlines.rs` fails without it.
