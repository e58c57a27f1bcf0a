# A node that was removed from a superseded cluster refused requests for good

**Found by** the simulator: seeds 38 and 80 of `membership`, after other changes had shifted their schedules.

**How it showed.** The node kept running, and answered 503 `cluster_superseded` two minutes after `cluster claim-bucket` had succeeded.

**Cause.** Only an announcement ends that refusal, and the coordinator sends none to a removed node.

**Fix** (25f5e50). A node that its map shows as removed drops the refusal, and asks its peers for a permit.

**Cost.** None.

**Test.** `route_requests_on_node_that_was_removed_before_claim` in `crates/node/tests/lifecycle/ownership/positions.rs` fails without the fix.
