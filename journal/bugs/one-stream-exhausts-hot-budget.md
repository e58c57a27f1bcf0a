# One stream exhausts the hot budget of all others

**Found by** an independent tester (a model).

**How it showed.** In a stall of the store, one fast stream got every append refused, also after its purge.

**Cause.** Admission compared only a node's total with the budget.

**Fix** (663ff002). The [largest backlogs are refused first](../hot-budget-shares.md).

**Tests.** The replication scenarios in `hot_budget.rs`, and the simulator's `runaway-writer`.
