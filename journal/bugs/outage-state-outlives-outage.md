# Cold reads were refused long after an outage

**Found by** an independent tester (a model), on real processes.

**How it showed.** 30 s after one failed read, 42 of 100 concurrent reads got 503 from a healthy store.

**Cause.** Only an answered read ended the outage.

**Fix** (5c622fc). It also ends 10 s after the last failure.

**Tests.** `admit_all_reads_long_after_a_failed_one` in `crates/tiering/tests/tiering/slow_store.rs` fails without the fix.
