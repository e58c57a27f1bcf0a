# Above twice the hot budget, catch-ups destroyed all copies of a repairable object

**Status:** fixed for every missing object. [Retained segments](../retained-segments.md) have replaced the bound, so the cost and the limit below are gone.

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket of an `unclaimed` cluster lost an object whose bytes all nodes had. 40 MiB followed, with a hot budget of 16 MiB. Each node in turn then needed a snapshot, after which no node had the bytes.

**Cause.** The bound of 842b260 assumed that only an unrepairable object keeps so many segments. Repairs also wait while `bucket_ownership` is neither `owner` nor `waiting`.

**Fix** (35978075). The bound applies only once the ownership has allowed repairs for a minute. Removing it was rejected, because behind an unrepairable object no follower could catch up.

**Cost.** Until the claim, such a group's snapshots hold all its later bytes, and need that much disk on their receiver. Under load, it [may not catch up](unbounded-snapshot-never-catches-up.md).

**Limit.** An object that is still not repaired after that minute, for any reason, has the bound as before.

**Test.** `repair_object_after_catch_ups_above_twice_the_hot_budget_in_unclaimed_cluster` in `crates/node` fails without the fix. Both modes of the tester's script pass.
