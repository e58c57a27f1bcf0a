# Listings showed streams as open after a recovery

**Found by** an independent tester (a model), on real processes.

**How it showed.** 24 of 24 streams were listed and inspected as open, while a `HEAD` showed them as failed.

**Cause.** A recovery closes each stream at its next use, and queries do not use it.

**Fix** (37d78af). Both queries report the closure that the next use would apply.

**Tests.** `list_streams_as_failed_right_after_recovery` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fails on d012c53.
