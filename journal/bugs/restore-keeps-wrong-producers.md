# A restore kept the receipts of the wrong four producers

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of the producers `w x y z a b c d`, retries of the first four got 409, and those of the last four 204.

**Cause.** A run's receipts are sorted by producer ID, and the restore kept the first four that it met.

**Fix** (d012c53). The summaries are ordered by the offset of each producer's first receipt.

**Tests.** `restore_receipts_of_earliest_producers` in `crates/node/tests/lifecycle/restore.rs` fails on the parent commit. The script
passes.
