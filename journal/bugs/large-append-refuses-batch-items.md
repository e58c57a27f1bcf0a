# One append of 8 MiB makes its group refuse large batch items

**Found by** an independent tester (a model), on real processes. It is an **open** cost of [1495fba](burst-of-large-appends-exceeds-limits.md).

**How it showed.** With 256 MiB for each worker and links of 200 Mbit/s, one client appended 8 MiB every 4 s. About 5% of another's batch items of 100 KB got a retryable 503, against none before.

**Cause.** One such uncommitted append makes the group defer writes above 64 KiB. The gateway repeats a deferred single append, but not a batch item.

**Fix.** None was attempted. A higher limit would bring back part of the excess memory.

**Test.** `accept_moderate_write_behind_an_uncommitted_largest_append` in `crates/replication` is expected to fail.

**Workaround.** Retry those items, or raise `node.memory_budget`.
