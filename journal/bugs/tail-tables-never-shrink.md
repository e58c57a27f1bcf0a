# The tables of subscriptions and readers never shrink (open)

**Found by** the developers (models), [by reading](../routing-and-tails.md).

**How it shows.** Ten minutes after 10,000 tails have closed, a worker's tables still have their peak capacity. Later tails reuse it.

**Cause.** Both tables are slabs, whose indexes are held by open tails, timers and queues.

**Not fixed, and no fix was built.** `Slab::shrink_to_fit` frees only the slots after the last occupied one, and a slab reuses the slot that was freed last, so it would rarely help a
node that keeps serving. Compaction must change the indexes that open tails hold.

**Test.** `shrink_tables_after_a_burst_of_tails` in `crates/router/src/tails/mod.rs` is expected to fail.
