# A purge of nested forks took over a minute without an answer

**Found by** an independent tester (a model).

**How it showed.** Purging 10,000 forks that each had one fork took 62-68 s.

**Cause.** Of each page of 64 forks, only the first soft-deleted one was visited before the page was removed again. There was no deadline.

**Fix** (2be3ed4). All of them are visited. After 27 s the request gets 504, and the purge continues, because a repeat begins at the root and might
never reach the end of a long chain. On a busy machine, the same purge got that 504.

**Tests.** `purge_two_levels_of_forks_with_a_linear_number_of_requests` (4,987 requests before, under 1,000 now) and
`answer_long_purge_in_time_and_finish_it_afterwards` in `crates/gateway/tests/http/deadlines.rs` fail without it.
