# After a short store outage, forks of one source refuse each other without end

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes.

**Trigger.** 400 clients a second fork one cold stream of 2,000 bytes, such as a shared system prompt, each to its own name. They repeat after `Retry-After-Ms`. The store is down for 10 s, and the source is not in a read cache. The last client starts 5 s after the outage. The script shortens `tiering.flush_interval` and `tiering.hot_retention` only to make the source cold sooner.

**Expected.** The 6,000 forks exist a few seconds after the outage. The cluster completes about 2,000 a second.

**Observed.** About 1,100 answers of 503 `fork_in_progress` a second, and few or no forks, for as long as the run lasts. 30 s after the outage, 6,000 and 5,490 forks were missing, on an otherwise healthy cluster. Clients that never retry sustain it too at 1,000 forks/s: after an outage of 6 s, 364 of about 26,000 requests succeeded in the next 27 s. At 400/s without retries it ended after 3 s.

**Frequency.** 2 of 2 with the script's parameters, and 3 further runs with similar ones. It needs a backlog of a few thousand forks: with 4,000 clients it showed in 1 of 2 runs, and with 2,000 or fewer in 0 of 3. Controls: without the outage 0 of 2. With the same outage and forks, spread over 100 sources, 0 of 2. A backlog of 4,800 forks after a pause or kill of two nodes drained at once, because nothing was aborted.

**Cause** (by reading): `journal/bugs/fork-fence-livelock.md` is fixed only for the first 16 pins. A fork whose cold read fails aborts its copy (`crates/router/src/procedures/fork.rs`), and the release of an incomplete fork raises the source's pin fence (`crates/streams/src/fork.rs`), once directly and once from the queue. That fences the pins of all concurrent forks. After `MAX_PIN_COUNT` fenced pins (`fork.rs`), `pin_source` returns `None`, so that fork aborts too and raises the fence again, up to four times per request. From then on the aborts sustain each other, and the store no longer matters.

**Elsewhere** (not run): any other burst of fence raises should start it, such as `overloaded` or `hot_budget_exhausted` during copies, or the deletion of many forks whose `PUT` was repeated (`is_joined`).

**Test.** [`forks_of_one_source_never_recover.py`](../../tests/known-bugs/slow/forks_of_one_source_never_recover.py) is expected to fail. The bug showed in its one run at 4966cee3: all 6,000 forks were missing 60 s after the outage.
