# The critical alert resolves when the last node stops

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The shipped `alerts.yaml`. Two of three nodes are killed, and `TailwaterGroupsWithoutLeader` fires. Then the third is killed.

**Expected.** The alert keeps firing, or another critical one replaces it.

**Observed.** It resolves. Only `TailwaterNodeDown` remains, the same warning as for one harmless failure. Its runbook says "The node's groups have failed over".

**Frequency.** 3 of 3, with real Prometheus. The control, whose third node keeps running: 0 of 2.

**Cause.** `deploy/monitoring/alerts.yaml` subtracts two aggregates of the nodes' own series. Without a successful scrape, both are empty, and so is the result. No rule has `absent()` or `max(up) == 0`.

**Elsewhere.** The dashboard's "Groups without a leader" has the same expression. Every critical rule also loses its input if the scrape token is refused. The second plain `keys rotate` after the token was issued revokes it (2 of 2).

**Workaround.** Add a critical rule on `max(up{job="tailwater"}) == 0`. That was not tested.

**Test.** [`total_outage_has_no_critical_alert.py`](../../tests/known-bugs/slow/total_outage_has_no_critical_alert.py) is expected to fail. The bug showed in its one run at f07b3f41: only a warning remained.
