# A small idle node reset concurrent large listing pages, and refuses some bursts

The refusals are **open**. **Found by** an independent tester (a model), on real processes with 256 MiB and one HTTP/2 connection.

**Resets.** Of 30 concurrent listing pages of 1.2 MB, release 0.3 resets about half after status 200, although the client reads at full speed. The threshold is [again the same](permits-refuse-ordinary-bursts.md).
A listing's permit does not cover its answer, and ends before that is sent. So nothing slows the admission, and the answers evict each other from the budget of blocked responses.
Delaying listings while that budget is full would let one client that does not read stop all listings.

**Fix of the resets** (d57b5299). A connection starts no listing while over 2 MiB of its own large pages are unsent. Once no page has ended for 5 s, its listings stop waiting, because a proxy's connection
also carries other clients. Of 60 concurrent pages of 1.3 MB, 42 to 44 failed without the fix and none with it, in three runs each. Pages of many connections, or ones that wait for the store, can still evict each other.
The wait [now follows the execution](slow-listing-reader-delays-other-listings.md).

**Refusals.** These are retryable 503s, in one run each:

| Burst | Refused | Release 0.3 | Cause |
|---|---|---|---|
| 2,000 reads with `tail_bytes` | 806 to 997 | 331 | Each is now charged its real 4.5 KiB |
| 2,000 small `PATCH` requests | 64 | 0 | Beyond a connection's 16th incomplete body, requests share the budget of large bodies |

They are the bounds of the request budgets, and were left as they are.

**Tests.** `send_large_listing_pages_at_the_pace_of_their_connection` in `crates/gateway` fails without the fix. `delay_listings_only_once_for_pages_that_nobody_reads` failed with its first version, in which
any page that ended made listings wait again. `admit_a_burst_of_reads_from_the_end` shows the refused reads, and is expected to fail.
