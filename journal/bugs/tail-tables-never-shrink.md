# The tables of subscriptions and readers never shrank

**Found by** the developers (models), [by reading](../routing-and-tails.md).

**How it shows.** Ten minutes after 10,000 tails have closed, a worker's tables still have their peak capacity. Later tails reuse it.

**Cause.** Both tables are slabs, whose indexes are held by open tails, timers and queues.

**Fix** (92d3231). The tables consist of pages of 256 slots. A new tail takes the first page with a free slot, and an empty page is freed. The hash tables beside them shrink too.
`Slab::shrink_to_fit` would free only the slots after the last occupied one.

**Cost.** One more indirection for each access. A page stays while one of its tails is open.

**Test.** `shrink_tables_after_a_burst_of_tails` in `crates/router/src/tails/mod.rs` was expected to fail, and now passes.
