# Equal concurrent fork requests each copy every page

**Found by** an independent tester (a model), on real processes. It is **open**.

**How it showed.** On shared cores, a fork of 32 MiB took 1 s with one request, and 40 s with 200 equal ones, whose first attempts all got 504.

**Cause.** Any number of requests may join a copy. Each reads and replicates the next page, of which only the first is stored.

**Fix.** None was attempted. A worker could let one request copy for each name, but a different request must still get its 409 without waiting.

**Test.** `copy_each_page_once_for_equal_concurrent_forks` in `crates/gateway` is expected to fail.

**Workaround.** Send one request at a time.
