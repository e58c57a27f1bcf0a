# The status names no remedy for several problems, and estimates a rebuild that is not running

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), who followed the manual on real processes at 61ca79ea.

**Expected.** `docs/operations.md` says that `cluster status` prints a remedy for each problem that it finds. An estimate of the time left is `null`
[unless that work is shrinking](../placement.md).

**Observed.**

- It printed no remedy for an unreachable or dead node, for errors of the store, or for groups that depend on one zone.
- With every hot budget exhausted and appends refused, each node was `ready`, and no line said that appends fail. The only sign was a column at 147-303%.
- With two nodes paused and 768 groups unavailable, it printed "Estimated time left: rebuild 53s", although no replica was moving. That was seen once.
  The first estimate of a real rebuild can be wrong by a factor of ten.

**Cause.** Not examined.

**Workaround.** The [alerts](../../docs/monitoring.md) and their [runbooks](../../docs/runbooks.md) cover a dead node, the store and the hot budget.

**Test.** [`status_omits_remedies.py`](../../tests/known-bugs/slow/status_omits_remedies.py) is expected to fail. The bug showed in its one run at f07b3f41: `remedies` was empty beside a dead node and a store outage. It does not cover the other observations.
