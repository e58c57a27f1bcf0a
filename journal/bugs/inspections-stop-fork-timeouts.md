# In the simulator, inspections kept abandoned forks from timing out

**Found by** the simulator (swarm seed 1218, at about c1affe3), as a fork that "outlives all deletes".

**How it showed.** Abandoned copies with a timeout of 3 s still pinned their soft-deleted sources two minutes after the faults. The
times in the log's entries show that the group's service clock stood still throughout.

**Cause.** The trace has 97 `DelayedRequests` in those two minutes, each of which can pause the group's timers for 4 s. The rest is from reading
the code: an inspection reserved about 300 KB, which was the router's whole request budget in that seed. The workload alternates deletions
and inspections until the forks are gone, so one client's inspection got another's deletion refused, and the router reported the refusal.

**Fix** (9374c5e, for [another symptom](inspections-exceed-memory-budget.md)). An inspection's size follows the router's budget. The seed has
another schedule now, so its result proves nothing, and this symptom has no test of its own.

**Not changed.** The pause is [documented](../../docs/tiering.md#retention) and has no limit. A stream whose row is not cached counts as about to time out.
