# With long stream names, an overload exceeded the memory budget

**Found by** an independent tester (a model). **Open**, after a partial fix.

**How it showed.** With 300,000 names of about 980 bytes, nodes peaked at 136-140% of 512 MiB.

**Cause.** A dirty row was charged without its key, which a checkpoint copies three times. Requests were charged without their names, and checkpoints
[loaded the change log](checkpoint-loads-change-log.md).

**Fix** (6895bfa). Dirty keys count four times. **The bug remains, smaller.** In one run each on a busy machine, the peak was 131% with names counted
in requests, 120% with this change, and 106% with the change log's fix too. In the second run, the excess began with the first snapshots; its owner
was not identified.

**Cost.** Checkpoints begin sooner with long names.

**Tests.** `count_copies_of_long_names_as_unsaved` in `crates/streams/tests/state_machine/segment_size.rs` fails without it.
`tests/known-bugs/long_names_exceed_memory_budget.py` is expected to fail.
