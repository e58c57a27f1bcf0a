# A small idle node resets concurrent large listing pages, and refuses some bursts

**Status: open.** No fix has been tried. **Found by** an independent tester (a model), on real processes with 256 MiB and one HTTP/2 connection.

**Resets.** Of 30 concurrent listing pages of 1.2 MB, release 0.3 resets about half after status 200, although the client reads at full speed. The threshold is [again the same](permits-refuse-ordinary-bursts.md).
A listing's permit does not cover its answer, and ends before that is sent. So nothing slows the admission, and the answers evict each other from the budget of blocked responses.
Delaying listings while that budget is full would let one client that does not read stop all listings.

**Refusals.** These are retryable 503s, in one run each:

| Burst | Refused | Release 0.3 | Cause |
|---|---|---|---|
| 2,000 reads with `tail_bytes` | 806 to 997 | 331 | Each is now charged its real 4.5 KiB |
| 2,000 small `PATCH` requests | 64 | 0 | Beyond a connection's 16th incomplete body, requests share the budget of large bodies |

**Test.** None shows these yet.
