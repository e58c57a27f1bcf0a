# A coordinator without the saved heartbeat hid a rollback of the bucket

**Found by** an independent tester (a model), on real processes, in [f0f1394](rolled-back-bucket-accepted.md).

**How it showed.** A node that had been down, or had an empty disk, became the coordinator and announced `owner`. With the bucket's latest state, 12 of 12 streams were unreadable.

**Cause.** The coordinator compared the listing only with its own `last-heartbeat`.

**Fix** (968a403). The metadata group commits that heartbeat with the lineage, which has format 2.

**Cost.** Removing `last-heartbeat` no longer accepts an outdated bucket by itself; `cluster claim-bucket` must follow.

**Test.** `report_rollback_under_coordinator_without_saved_heartbeat` in `crates/node/tests/lifecycle/ownership/rollback.rs` fails without the fix.
