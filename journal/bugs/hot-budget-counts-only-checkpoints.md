# The hot budget counted only checkpointed bytes (no loss)

**Found by** an independent reviewer (a model), by reading, as a possible loss of data.

**How it showed.** On real processes with a stopped store, a budget of 8 MiB and 256 MiB of memory, eight writers had 24 MiB acknowledged and then got 503. All of those bytes were read back after the store had returned.

**Cause.** Bytes counted toward `storage.hot_budget` only once a checkpoint had them.

**Fix** (b9b21beb). Each worker adds its applied stream bytes to a counter once in a tick, and each checkpoint subtracts those that it has saved. A node that is over its budget only with them requests a
checkpoint, so that uploads and metrics follow. That alone was [too late](small-hot-budget-refuses-appends.md).

**Cost.** One more sum for each applied entry. Bytes in memory count uncompressed, so just below the budget a refusal can end with the next checkpoint. The appends of one tick, and those that are not yet applied, can still exceed the budget.

**Test.** `count_bytes_before_their_checkpoint_against_the_hot_budget` in `crates/node/tests/lifecycle` fails without the fix.
