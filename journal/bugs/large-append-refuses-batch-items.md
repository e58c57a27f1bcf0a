# One append of 8 MiB made its group refuse large batch items

**Found by** an independent tester (a model), on real processes. It was a cost of [1495fba](burst-of-large-appends-exceeds-limits.md).

**How it showed.** With 256 MiB for each worker and links of 200 Mbit/s, one client appended 8 MiB every 4 s. About 5% of another's batch items of 100 KB got a retryable 503, against none before.

**Cause.** One such uncommitted append makes the group defer writes above 64 KiB. The gateway repeated a deferred single append, but not a batch item.

**The reverted fix** (0b7838bd) also admitted a write if the group's proposals were within the limit apart from their largest. The maximum was unchanged, but a busy group stayed nearer to it. Another tester
(a model) sent appends of 1 and 8 MiB to one group, with a budget of 256 MiB. A node exceeded that in 9 of 10 runs, with up to 312 MiB. After the revert, six runs peaked at 210-231 MiB. A retryable 503 is the smaller bug.

**Fix** (41d15b04). The leader is unchanged. The gateway continues a deferred item like a single bulk append, for up to 10 s. Such items have a budget of their own, 4 MiB with 256 MiB for each worker,
so that one unavailable group cannot refuse other batches. An item beyond it gets 503 as before.

These runs had three nodes with 256 MiB, debug builds and three cores of a busy machine. Each checked that the streams had exactly the acknowledged bytes.

| Load on one group | Figure | Before | After |
|---|---|---|---|
| 8 MiB every 2 s beside two clients' items of 100 KB, on a loopback of 600 Mbit/s | Refused items | 27 of 652, in one run | 0 of 1,560, in three |
| | Slowest batch | 0.4 s | 1.3 s |
| Six clients append 1 or 8 MiB, and twelve send batches of 3 or 20 such items. Seven runs before, and six after | Refused items | 44-66% | 0.5-1.2% |
| | Highest node | 206-233 MiB | 215-231 MiB |
| | Slowest batch | 0.7-1.8 s | 1.2-2.7 s |

**Cost.** A batch's response ends only with its repeated items. In an overload, their 503 can come 10 s later.

**Tests.** `repeat_large_items_that_their_leader_defers` and `bound_repeated_items_and_end_them_with_their_client` in `crates/gateway` fail without the fix. An expected failure in `crates/replication` had required the
reverted fix. It is now `defer_moderate_write_behind_an_uncommitted_largest_append`. `bound_uncommitted_moderate_writes` has the bound that the reverted fix had raised.
