# A huge memory budget overflowed its shares

**Found by** a model that [searched for reachable panics](../reachable-panics.md), with extreme settings on a real node.

**How it showed.** With `node.memory_budget=16EiB`, a development build aborted when its workers started. A release build would wrap, and compute wrong budgets.

**Cause.** The setting had no maximum, and the gateway multiplies its share by a percentage.

**Fix** (10f606f3). A node refuses a budget above 1 PiB, a value with which it was seen to start. It has no other cost.

**Test.** `name_unknown_or_invalid_setting` in `crates/cli/tests/cluster/bad_startup.rs`. Without the fix, the node starts.
