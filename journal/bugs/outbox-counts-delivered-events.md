# A group dropped feed events before it had buffered 8,192

**Found by** an independent tester (a model), with real processes.

**How it showed.** One of 512 groups emitted 1,000 events, which were delivered. Its partition then became unavailable, and 7,500 deletions gave 7,192 events and a `gap`. After the fix, all 7,500 arrived.

**Cause.** Delivered entries stay in the outbox until a completion, which costs a log entry. That waited for 5 to 15 s, or for 1,024 delivered entries, and a backlog delivers none.

**Fix** (827297ed). The completion is due when the outbox has 1,024 entries of either kind. A larger capacity would have helped only new feeds, because it is a field of the feed. Apply is unchanged.

**Cost.** A group with a backlog completes after each delivery, even a small one.

**Test.** `complete_delivered_entries_before_a_backlog_fills_the_outbox` in `crates/router/tests/router/feed_tasks.rs`.
