# A slow node keeps its leaders if each read of its peers takes over 20 ms

**Found by** an independent tester (a model), on real processes. It is a [regression of 5869b5e0](slow-node-keeps-leaders-after-uniform-delay.md) that 3b4afdf8 leaves.

**How it showed.** Reads of `hot/` took 2 s on all nodes for 12 s, and then 25 ms. Later only one node took 3 s. It led for all 120 s, and 462 writes got 503 with a hot budget of 16 MiB.
On 4fdf08b2, or without the earlier delay, it hands over its leaderships.

**Cause.** Only a read that starts and finishes within one tick of 20 ms resets the delay that a node reports. One such read on one peer suffices, as from the page cache.

**Fix.** None yet. Any read that takes well below the stall timeout could reset the delay.

**Test.** `tests/known-bugs/slow_node_keeps_leaders.py`, which is expected to fail. It needs a C compiler.
