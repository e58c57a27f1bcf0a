# A failed listing hid the objects that a rollback had lost

**Found by** a model, by reading. A developer (a model) reproduced it on simulated nodes.

**How it showed.** A group's listings failed for 15 s after `cluster claim-bucket --accept-loss`. `missing_objects` stayed 0, although the bucket lacked an object.

**Cause.** `repair_missing_objects` marked a group as sampled before `sample_object`, and ignored its error.

**Fix** (7aaf81d2). Each pass repeats one failed sample. Repeating all would delay the repairs. A failed read of the local manifest still counts as a sample.

**Test.** `report_object_that_rollback_has_lost_after_listings_fail` in `crates/node` fails without the fix.
