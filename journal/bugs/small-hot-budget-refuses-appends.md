# A small hot budget refused appends beside a healthy store

**Found by** an independent tester (a model), on real processes, as a regression of [b9b21beb](hot-budget-counts-only-checkpoints.md).

**How it showed.** With `storage.hot_budget=32MiB` and a steady 8 MB/s, 218 of 15,996 appends got `hot_budget_exhausted`. Release 0.3 refused none.
It took a budget of about 5 s of a node's writes or less.

**Cause.** Bytes in memory counted against the budget, but the node requested their checkpoint only once it was already refusing. Uploads see only checkpointed bytes,
and the regular checkpoint comes every 5 s.

**Fix.** The node also requests a checkpoint when the bytes in memory reach a quarter of the budget. The tester's script then had 0 of 12,000 appends refused.

**Cost.** More checkpoints with such a budget. A quarter of the default budget is more than a node keeps in memory.

**Tests.** `accept_appends_that_exceed_the_hot_budget_between_regular_checkpoints` in `crates/node/tests/lifecycle`. With 50 ms between its appends it passed without the fix,
presumably because each refusal ended before the next append. `count_bytes_before_their_checkpoint_against_the_hot_budget` had relied on the late checkpoint, and now makes checkpoints hang.
