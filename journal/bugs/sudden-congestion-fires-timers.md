# Timers fire at the start of a sudden congestion

**Status: open.** No fix has been tried, and the repository has no test for it.

**Found by** an independent tester (a model), on real processes under load.

**How it shows.** One node's traffic to its peers drops to 0.4-1.6 Mbit/s, while its link to clients stays fast. Renewals of timers of 2-4 s reach that node at least 0.45 s before their deadline,
and get 404 or 409 after 4-14 s. The [manual](../../docs/tiering.md#retention) promises that timers wait for a congested node.

That happened to 10 renewals with [split roles](../worker-roles.md), to 2 with symmetric workers, and to 18 at d1f6065f, so the split did not introduce it. Those that were examined were sent in the first 2 s of the congestion.

**Cause.** Not confirmed. A leader [probes only nodes that have shown congestion](../delay-watermarks.md), and a sudden one can delay the first sign too. That limit was known for
[a node that is cut off without warning](undetectable-stream-use.md), but these nodes never logged that they were.

**Workaround.** Renew a timer several seconds before its deadline.
