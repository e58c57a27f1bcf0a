# The export printed conditional operations as unconditional

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `DELETE` for an earlier incarnation was exported as a plain deletion, which the manual tells the operator to repeat.

**Cause.** The export predated the incarnation conditions.

**Fix** (c1affe3). The line has `conditional` and the condition's value.

**Tests.** `export_incarnation_conditions` in `crates/node/src/forced_recovery/unconfirmed.rs` fails without the fix.
