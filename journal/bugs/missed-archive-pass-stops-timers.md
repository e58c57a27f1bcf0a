# One failover at an archiver's pass later stopped the group's timers

**Found by** an independent tester (a model), on real processes.

**How it showed.** The leader was paused for 3 s when a pass was due. Minutes later, writer timeouts were up to 30 s late. By calculation, the default interval allows 2.6 hours.

**Cause.** No new leader repeated the pass, so an archived stream outlived its TTL. While that may be so, every lookup stopped the service clock for 4 s, and every creation has a lookup.

**Fix** (f07b3f41, d05aa163). A scan is due according to the replicated state, so the next leader makes it. A lookup stops the clock only if it is refused, fails, or
takes so long that a router reports it. See [the design](../expiry-follows-state.md).

**Cost.** A lookup below 300 ms no longer protects an overdue archived TTL. Other waits of that length protect no timer either.

**Test.** The simulator's scenario `archive-missed-passes` fails without the fix.
