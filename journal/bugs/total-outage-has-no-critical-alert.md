# The critical alert resolves when the last node stops

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The shipped `alerts.yaml`. Two of three nodes are killed, and `TailwaterGroupsWithoutLeader` fires. Then the third is killed.

**Expected.** The alert keeps firing, or another critical one replaces it.

**Observed.** It resolves. Only `TailwaterNodeDown` remains, the same warning as for one harmless failure. Its runbook says "The node's groups have failed over".

**Frequency.** 3 of 3, with real Prometheus. The control, whose third node keeps running: 0 of 2.

**Cause.** `deploy/monitoring/alerts.yaml` subtracts two aggregates of the nodes' own series. Without a successful scrape, both are empty, and so is the result. No rule has `absent()` or `max(up) == 0`.

**Elsewhere.** The dashboard's "Groups without a leader" has the same expression. Every critical rule also loses its input if the scrape token is refused. The second plain `keys rotate` after the token was issued revokes it (2 of 2).

**Fix** (849aeef9). The critical alert `TailwaterAllNodesDown` fires when no scrape has succeeded for a minute, which also covers a refused token and an empty list of targets. The dashboard's panel shows "No data" in that state.

**Test.** `deploy/monitoring/alerts.test.yaml` runs in Prometheus's own `promtool`, and fails without the rule.
