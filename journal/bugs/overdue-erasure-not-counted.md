# Late erasure was not counted

**Found by** an independent tester (a model), on real processes.

**How it showed.** While PUTs were refused, or merges blocked a round, the metric stayed 0 for three deadlines.

**Cause.** The check saw only uploaded tombstones, and ran at the start of a pass that could be blocked.

**Fix** (5c622fc). It has its own loop, and includes the open segment.

**Tests.** `report_overdue_erasure_whose_deletion_is_not_uploaded` in `crates/tiering/tests/tiering/slow_store.rs` fails without the fix.
