# The tails of streams that a lost table gave up stayed open

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `cluster claim-bucket --accept-loss`, the names answered 404, but six of six SSE tails kept sending heartbeats, also after the names were created again.

**Cause.** `CommitRunAfterLoss` removes streams without knowing their IDs, so it publishes no event.

**Fix** (d05aa163). The leader drops all of the group's subscriptions when it applies that entry. Routers subscribe again, and so find the streams absent.

**Cost.** One read for each tailed stream of that group.

**Test.** The simulator's scenario `archive-lost-tables` now holds a tail, and fails without the fix.
