# Concurrent inspections took nodes to six times their memory budget

**Found by** an independent tester (a model), on real processes.

**How it showed.** 3,000 inspections of a stream with 1,000 producers took two nodes with a budget of 256 MiB to as much as 1,701 MiB.

**Cause.** An answer of 280 KB was charged as 4 KB, in the router and in the leader, and the gateway did not limit their number.

**Fix** (8440bd0). The estimate is the largest answer. A worker runs four inspections at a time, so that they cannot take the budget of writes.

That estimate exceeded the whole router budget of some simulator seeds, and failed their memory check on main for 20 minutes. Since 9374c5e a report lists only as many producers
as fit into half of the router's request budget, which is all 1,024 from a budget of 0.7 MB.

**Cost.** An inspection that waits 5 s for its turn gets 503.

**Test.** `cover_the_largest_report_in_the_estimate` in `crates/types/src/query.rs` fails without the fix. Only the tester's script covers the limit of four; it peaks at 103 MiB.
