# A feed's partition answered 404 after a recovery had emptied its group

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** Four of six nodes were lost. After `cluster recover`, the consumers of 4 of 24 partitions got 404 for 0.3-1.2 s, and then the documented 410 (3 of 3 runs).
A consumer can take 404 for the feed's deletion.

**Cause.** The [earlier fix](feed-offset-gets-400-after-restore.md) refused only a partition that still has a row. An emptied group has none, and knows no feed. Reading the registry did not open its partitions either:
that waited for a delivery or a propagation.

**Fix** (16bee656). A group opens its partitions before it counts as synchronized. Until then, a read of an absent name that could be a partition gets 503.

**What failed.** The first version asked the group's own cluster version whether feeds exist. An emptied group serves reads at version 3 until its leader has activated the cluster's, so the test still got 404.

**Cost.** Until a recovered or restored group has read the registry, any absent name that ends in `/0` to `/63` gets 503 instead of 404. That lasts as long as the registry is unavailable. Refusing all absent names
would have needed no rule for names, but would extend that to every lookup.

**Test.** `find_partitions_at_all_times_while_their_groups_start_empty` in `crates/node/tests/lifecycle/forced_recovery/feeds.rs` fails without the fix. The tester's script passes (2 of 2 runs).

## After a failed restore

**Open.** Another independent tester (a model) corrupted an object of the registry's group, so that its restore failed. No feed existed. 15 s later, a `HEAD` of 40 absent names that end in `/7` got 503 for all of them (one run).
At e293811e, before the fix, or if another group had failed, 11 of 40 did. So the cost above extends one group's outage to such names in all groups. No fix was tried, for lack of time, and no test shows it.
