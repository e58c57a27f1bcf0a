# A read from `now` until `now` got 400 beside an append

**Found by** an independent tester (a model), on real processes, without a fault.

**How it showed.** While a producer appended every 10 ms, 15 and 44 of 600 `GET ?offset=now&before=now` got 400 `invalid_offset`. `claimResponse` sends that request, so it threw for 6% of the equal requests beside a running second attempt.

**Cause.** The gateway resolved `before` in one read and `offset` in a second. An append between them put the start after the end.

**Fix** (90492faf). If both are `now`, the first read is the answer. That saves a read, and costs nothing.

**Test.** `resolve_now_once_for_offset_and_before` in `crates/gateway/tests/http/bounded_reads.rs` fails without the fix.
