# After a long stall of the store, readers waited for up to 7.5 minutes

**Found by** the developers (models), in the [ten-minute stall](../store-stall.md).

**How it showed.** 3,058 history reads were still unanswered 330 s after the stall, while a third of the CPU time was idle.

**Cause.** `Retry-After` grew to 300 s, and the clients add up to half as jitter.

**Fix** (b9fddfc). It is at most 200 s, so a reader returns within 5 minutes. A lower limit would exceed the bound on retries in
`bound_the_retries_of_many_readers_and_delay_few_readers_little`.

**Cost.** Above 20,000 waiting readers for each worker, their retries grow with their number. Before, that began at 30,000. The two runs had 243,000 and 246,000 refusals.

**Tests.** `let_readers_with_jitter_return_within_five_minutes` in `crates/gateway` fails without the fix, and so did `tests/soak/store_stall.py`.
