# With 1% store errors, a recovery of 3,072 groups never finished

**Found by** an independent tester (a model), on real processes.

**How it showed.** Eight attempts in a row failed on a PUT of unconfirmed operations.

**Cause.** The command sends a PUT for each group, and the first failure ended it. The export and the search for uploads of release 0.1 had
the same flaw.

**Fix** (37d78af). Each of these requests has five attempts.

**Tests.** `recover_and_export_many_groups_despite_store_errors` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fails on
d012c53.
