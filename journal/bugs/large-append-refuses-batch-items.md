# One append of 8 MiB makes its group refuse large batch items

**Status: open.** A fix was reverted.

**Found by** an independent tester (a model), on real processes. It was a cost of [1495fba](burst-of-large-appends-exceeds-limits.md).

**How it showed.** With 256 MiB for each worker and links of 200 Mbit/s, one client appended 8 MiB every 4 s. About 5% of another's batch items of 100 KB got a retryable 503, against none before.

**Cause.** One such uncommitted append makes the group defer writes above 64 KiB. The gateway repeats a deferred single append, but not a batch item.

**The reverted fix** (0b7838bd) also admitted a write if the group's proposals were within the limit apart from their largest. The maximum was unchanged, but a busy group stayed nearer to it. Another tester
(a model) sent appends of 1 and 8 MiB to one group, with a budget of 256 MiB. A node exceeded that in 9 of 10 runs, with up to 312 MiB. After the revert, six runs peaked at 210-231 MiB. A retryable 503 is the smaller bug.

**Left to try.** Let the gateway repeat a deferred batch item, as it does a single append.

**Tests.** `accept_moderate_write_behind_an_uncommitted_largest_append` in `crates/replication` is expected to fail. `bound_uncommitted_moderate_writes` has the bound that the fix had raised.
