# A node whose large GETs failed kept its leaderships

**Found by** an independent tester (a model), on real processes.

**How it showed.** 60 of 60 cold reads got 503, although both peers could read the object.

**Cause.** After a failed GET, the probe read only the small catalog.

**Fix** (5c622fc). It repeats up to 256 KiB of the largest failed GET. A peer with such a failure does not count as healthy.

**Tests.** `yield_leadership_while_only_large_gets_fail` in `crates/node/tests/lifecycle/store_binding.rs` fails without the fix.
