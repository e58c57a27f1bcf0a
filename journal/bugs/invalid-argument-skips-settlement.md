# A Rust continuation after `InvalidArgument` stored values twice

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A producer submitted `A`, `B` and an empty value. After the error, a read showed nothing, and a new producer's continuation gave `ABABD`.

**Cause.** That error registered no settlement for the appends in flight.

**Fix** (08efe8c). The error is returned after those appends are acknowledged, or have failed.

**Cost.** It waits for them.

**Test.** `store_no_submitted_append_after_an_invalid_one_and_a_read` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix.
