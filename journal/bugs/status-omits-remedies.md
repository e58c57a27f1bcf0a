# The status names no remedy for several problems, and estimates a rebuild that is not running

**Found by** an independent tester (a model), who followed the manual on real processes at 61ca79ea.

**Expected.** `docs/operations.md` says that `cluster status` prints a remedy for each problem that it finds. An estimate of the time left is `null`
[unless that work is shrinking](../placement.md).

**Observed.**

- It printed no remedy for an unreachable or dead node, for errors of the store, or for groups that depend on one zone.
- With every hot budget exhausted and appends refused, each node was `ready`, and no line said that appends fail. The only sign was a column at 147-303%.
- With two nodes paused and 768 groups unavailable, it printed "Estimated time left: rebuild 53s", although no replica was moving. That was seen once.
  The first estimate of a real rebuild can be wrong by a factor of ten.

**Cause.** Only groups without a leader had remedies. The estimate counted the under-replicated groups that had a leader, so a group that lost its leader looked rebuilt.

**Fix** (d033de5c). The command prints a remedy for each of those states. It derives them from the nodes' fields, so `remedies` in the JSON still has only the commands that an outage needs. A group without a leader counts as
remaining work.

**What remains.** The first estimate of a real rebuild can still be wrong by a factor of ten. That was not examined.

**Tests.** `print_remedies_for_stopped_node_store_errors_and_exhausted_hot_budget` in `crates/cli/tests/cluster/monitoring.rs`, and `estimate_no_rebuild_when_degraded_groups_lose_their_leaders` in
`crates/placement`, which fails without the fix.

**Open case.** It has no test that is expected to fail.
