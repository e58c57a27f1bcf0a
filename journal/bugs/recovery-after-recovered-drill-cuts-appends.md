# After a drill with `cluster recover`, the original's recovery cut acknowledged appends

**Found by** an independent tester (a model), on real processes.

**How it showed.** Copies of three crashed nodes were recovered on the cluster's own bucket, and stopped. The original started with one new disk, and its recovery cut the last append of each group
that the lost disk had led (5 of 5).

**Cause.** The drill's positions outdated both remaining originals. The exception for drills needed replicas that were not lost, but the drill's epoch had fenced them, which saves the same trust as a loss.

**Fix** (f29c2fb5). An original that a recovery from copies has fenced counts like the loser of a claim: the survivor keeps what is required if it is current, and what is required if it is not.
[The options](../replica-verdicts.md#options) say why the earlier recovery's kept entry is not recorded instead.

**Cost.** Snapshots cannot be told from such originals, so they could keep a replaced entry that release 0.3 cut. Since b9d0febe, that needs [further conditions](../replica-verdicts.md#what-remains).

**Test.** `keep_acknowledged_append_of_original_after_recovered_drill` fails without the fix. It also has an append from after the copies. The tester's script passes.
