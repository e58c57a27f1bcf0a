# A foreign object made a cluster delete its reference lists

**Found by** an independent tester (a model), on real processes.

**How it showed.** After another tool had written `index.html` into `references/<group>/`, the leader deleted every real list. A later restore needed `--accept-loss`. In `recoveries/`, such an object made `recover` and `restore` fail.

**Cause.** Both took the last name of a listing, without parsing it.

**Fix** (3d409b0c). Only a path that this program would have written counts as a list or a record. `unconfirmed/` ignores other names too, which `--export` could not decode, and which an acceptance deleted.
The other listings already parsed their names.

**Test.** `ignore_foreign_objects_beside_reference_lists_and_recovery_records` in `crates/node/tests/lifecycle/restore/recoveries.rs` fails without the fix.
