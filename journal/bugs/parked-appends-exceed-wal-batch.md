# Pipelined conditional appends aborted two of three nodes

**Found by** an independent tester (a model), on real processes.

**How it showed.** 5,999 appends with an `If-None-Match` list of 60 KB waited for their predecessor. Its arrival produced a WAL batch of 120 MB, above the asserted 64 MiB.
The router's retries then aborted the next leader.

**Cause.** The budgets of parked, waiting and routed writes counted only stream bytes. All parked successors were proposed in one turn, whatever their size.

**Fix** (8440bd0). The three budgets charge every part with a variable length. Parked appends are released only up to the group's 24 MiB of pending proposals, and the
rest follows when those are applied. The number of entity tags stays unlimited.

**Cost.** Budgets fill slightly sooner, by the length of names and producer IDs.

**Tests.** `charge_preconditions_to_the_parking_budget` and `release_parked_appends_within_the_limit_of_pending_bytes` in `crates/replication/tests/scenarios/parking.rs` fail
without the fix. The tester's script aborts no node.
