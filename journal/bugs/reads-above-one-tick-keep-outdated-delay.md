# A slow node kept its leaders if each read of its peers took over 20 ms

**Found by** an independent tester (a model), on real processes. It is a [regression of 5869b5e0](slow-node-keeps-leaders-after-uniform-delay.md) that 3b4afdf8 leaves.

**How it showed.** Reads of `hot/` took 2 s on all nodes for 12 s, and then 25 ms. Later only one node took 3 s. It led for all 120 s, and 462 writes got 503 with a hot budget of 16 MiB.
On 4fdf08b2, or without the earlier delay, it hands over its leaderships.

**Cause.** Only a read that starts and finishes within one tick of 20 ms resets the delay that a node reports. One such read on one peer suffices, as from the page cache.

**Fix** (2a24f919). Each shard times one read at a time. When that finishes, the reported delay is at most twice its duration. A fixed threshold would have left the same bug just above it.
The tester's script passes, and fails without the fix.

**Cost.** If the reads of all nodes vary by more than a factor of six, a slow one can move leaders.

**Test.** `transfer_leadership_when_hot_reads_of_peers_take_several_ticks` in `crates/replication` fails without the fix.
