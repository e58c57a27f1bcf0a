# Timers fired behind a paused node that was removed

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** Clients renewed timers of 5 s through a node that was paused for 10 s. If `cluster remove` ran before or during the pause, 57 to 60 of 60 timers fired (5 of 5 runs).

**Cause.** Leaders [probed](../delay-watermarks.md) only members, although a removed node forwards requests until it stops.

**Fix** (f886f3ca). They also probe any node that they have heard within 25 s. Its answers keep it among those. The tester's script then fired 0 of 60 timers, in both orders.

**Cost.** A removed node's crash makes timers up to 25 s late, like a member's.

**Limit.** A shard that begins to probe after the removal knows the node only from its next request.

**Test.** `await_paused_node_that_forwards_requests_after_its_removal` in `crates/replication` fails without the fix.
