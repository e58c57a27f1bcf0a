# Equal concurrent fork requests each copy every page

**Found by** an independent tester (a model), on real processes.

**How it showed.** On shared cores, a fork of 32 MiB took 1 s with one request, and 40 s with 200 equal ones, whose first attempts all got 504.

**Cause.** Any number of requests may join a copy. Each reads and replicates the next page, of which only the first is stored.

**Fix** (489c62cd). A worker lets one of its equal requests for a large fork copy at a time. The others then confirm the fork, or continue the copy. A different request does not wait.
The 200 requests were not repeated on real processes.

**Cost.** An equal request that has waited for 5 s gets a retryable 503 `fork_in_progress`. Requests through different workers still copy each page once for each worker.

**Test.** `copy_each_page_once_for_equal_concurrent_forks` in `crates/gateway` fails without the fix.

**Open case.** It has no test that is expected to fail.
