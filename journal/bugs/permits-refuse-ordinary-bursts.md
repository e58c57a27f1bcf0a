# The first budgets of request permits refused or reset ordinary clients

**Found by** an independent tester (a model), as regressions of [request permits](../request-permits.md).

**How it showed.** An idle node with 256 MiB got these bursts on one HTTP/2 connection. Release 0.3 served all of them.

| Burst | Failed | Its budget, in percent of the worker's HTTP share | Failed with the fix |
|---|---|---|---|
| 15 listing pages of 1.2 MB | 3 were reset | Blocked responses: from 75 to 100 | 0 of 45 |
| 1,000 listings by partition key | 642 got 503 | Listings: from 15 to 60 | 0 |
| 1,000 requests for `/readyz` | 339 got 503 | Health checks: from 10 to 25 | 0 |

By reading, the tester also found that above 88% of the memory budget, every complete response that found a window of zero was reset. A download beside it can take a default window for a moment.

**Cause.** The shares were chosen against floods, and not tried with the bursts of ordinary clients. The reset had to prevent only evictions, whose slots are freed late.

**Fix.** The shares are those of the table. Near the memory limit, a response is reset only while the budget of blocked responses is half full, which still prevents evictions.

**Cost.** A flood can hold 17 MiB more of a worker with 256 MiB. The flood test peaked at 180-196 MiB in ten runs, against 179-189 MiB. With 4,000 connections that sent 1,000 requests for `/readyz`
each, with windows of zero, a debug build peaked at 197-235 MiB in four runs, and a release build without the fix at 173-233 MiB.

**Tests.** `admit_a_burst_of_listings_or_health_checks_from_one_client` and `reset_only_the_blocked_responses_beyond_half_of_their_budget_while_memory_is_low` in `crates/gateway/tests/http`.

[Larger bursts](large-bursts-are-refused-or-reset.md) still fail.
