# An old `tiering.accepted_epoch` deleted what a later recovery had cut

**Found by** an independent tester (a model), on real processes.

**How it showed.** After recover, restore and recover with one configuration file, `--export` printed none of the 9 acknowledged appends
that were cut.

**Cause.** A restored cluster counted its epochs from 0 again, and any value at or above the last epoch applied.

**Fix** (d012c53). Printed epochs continue above those of the source. A node ignores a value that no recovery has printed.

**Cost.** A restored cluster that already had the setting needs the new number.

**Tests.** `keep_unconfirmed_operations_unless_printed_epoch_is_accepted` in `crates/node/tests/lifecycle/restore/recoveries.rs` fails on
the parent commit. The script passes.
