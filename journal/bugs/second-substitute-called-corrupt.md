# A restore called an intact object corrupt if a group needed two substitutes

**Found by** an independent tester (a model), on real processes.

**How it showed.** `--accept-loss` never finished, and the manual's remedy for a corrupt object would have destroyed the only copy.

**Cause.** d012c53 downloaded a later substitute under its shortened descriptor, which fails the footer's identity check.

**Fix** (84ba453). The download uses the stored descriptor.

**Tests.** `restore_from_two_merged_objects_that_survivor_did_not_know` in `crates/node/tests/lifecycle/restore/recoveries.rs` fails on
d012c53. The script passes.
