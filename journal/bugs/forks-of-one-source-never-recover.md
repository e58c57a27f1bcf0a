# After a short store outage, forks of one source refused each other without end

**Found by** an independent tester (a model), on real processes.

**Trigger.** 400 clients a second fork one cold stream of 2,000 bytes, such as a shared system prompt, each to its own name. They repeat after `Retry-After-Ms`. The store is down for 10 s, and the source is not in a read cache. The last client starts 5 s after the outage. The script shortens `tiering.flush_interval` and `tiering.hot_retention` only to make the source cold sooner.

**Expected.** The 6,000 forks exist a few seconds after the outage. The cluster completes about 2,000 a second.

**Observed.** About 1,100 answers of 503 `fork_in_progress` a second, and few or no forks, for as long as the run lasts. 30 s after the outage, 6,000 and 5,490 forks were missing, on an otherwise healthy cluster. Clients that never retry sustain it too at 1,000 forks/s: after an outage of 6 s, 364 of about 26,000 requests succeeded in the next 27 s. At 400/s without retries it ended after 3 s.

**Frequency.** 2 of 2 with the script's parameters, and 3 further runs with similar ones. It needs a backlog of a few thousand forks: with 4,000 clients it showed in 1 of 2 runs, and with 2,000 or fewer in 0 of 3. Controls: without the outage 0 of 2. With the same outage and forks, spread over 100 sources, 0 of 2. A backlog of 4,800 forks after a pause or kill of two nodes drained at once, because nothing was aborted.

**Cause** (by reading): `journal/bugs/fork-fence-livelock.md` is fixed only for the first 16 pins. A fork whose cold read fails aborts its copy (`crates/router/src/procedures/fork.rs`), and the release of an incomplete fork raises the source's pin fence (`crates/streams/src/fork.rs`), once directly and once from the queue. That fences the pins of all concurrent forks. After `MAX_PIN_COUNT` fenced pins (`fork.rs`), `pin_source` returns `None`, so that fork aborts too and raises the fence again, up to four times per request. From then on the aborts sustain each other, and the store no longer matters.

**Fix** (c0a9d0fd). Any raise after a fork's removal refuses its late pin, so the forks [share one](../forks.md#forks). A request's own release no longer raises the fence. The queue reads it, waits 2 s,
and raises it only if nobody else has. That covers every source of raises, also the deletion of joined forks, and needs no new format.

**Result.** All 6,000 forks existed about 5 s after the outage in three runs. In an alternating run without the fix, none existed after 60 s.

**Cost.** Two queries for each such source in a pass, which ends 2 s later. A copy that times out keeps its pin that much longer. A late pin can hold a source until then.

**Test.** `share_one_raise_of_the_fence_among_aborted_forks` in `crates/router` fails without the fix.
