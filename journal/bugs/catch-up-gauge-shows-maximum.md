# The gauge of the catch-up rate showed 1.8e19 after a start

**Found by** an independent tester (a model), on real processes.

**Cause.** Until a node had opened its replicas, `tailwater_catch_up_bytes_per_second` showed the default limit, `u64::MAX`. The gauge alone used that value.

**Fix** (2993e714). The gauge is 0 until then, because such a node copies nothing.

**Test.** `report_no_catch_up_rate_before_the_replicas_are_open` in `crates/node/tests/lifecycle` fails without the fix.
