# A burst of forks made no progress, and blocked large appends

**Found by** an independent tester (a model).

**How it showed.** Of 3,000 forks of 2 MiB, 7 completed in 100 s, and an append of 70 KB got no answer in 95 s.

**Cause.** Every fork held a page in the router's budget, which shrank all pages to 8 KiB, and queued ahead of the appends.

**Fix** (2be3ed4). A worker copies eight large forks at once. Others wait before they begin, and get 503 after 5 s. In the same run, which does not
retry, 107 completed, and the append waited for 0.3 s at most.

**Cost.** Each fork reads its source's size first.

**Tests.** `copy_few_large_forks_at_once_and_let_small_ones_pass` in `crates/gateway/tests/http/deadlines.rs` fails without it.
