# After an accepted rollback, the status reported no missing object

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it on in-memory nodes.

**How it showed.** After `cluster claim-bucket --accept-loss`, `missing_objects` was 0, although the bucket lacked a cold object.

**Cause.** Each run sampled its groups once, and confirmations cover only local segments.

**Fix** (8f9b930). After a rollback or a claim, each node lists up to 32 of its led groups, and reports the last missing object of each.

**Cost.** Those listings. The count stays a lower bound.

**Test.** `report_cold_object_that_an_accepted_rollback_has_removed` in `crates/node/tests/lifecycle/ownership/missing_objects.rs` fails without the fix.
