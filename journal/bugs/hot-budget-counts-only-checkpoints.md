# The hot budget counts only checkpointed bytes (no loss)

**Found by** an independent reviewer (a model), by reading, as a possible loss of data.

**What happens.** Bytes count toward `storage.hot_budget` once a checkpoint has them. On real processes with a stopped store, a budget of 8 MiB and 256 MiB of memory,
eight writers had 24 MiB acknowledged and then got 503. All of those bytes were read back after the store had returned.

**Why nothing was changed.** The budgets for unsaved changes and for the log bound the excess, and the disk's reserve is checked separately against the measured
free space. The budget only decides when appends are refused; it never drops untiered bytes.
