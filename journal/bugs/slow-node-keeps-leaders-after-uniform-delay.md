# After slow reads on all nodes, one slow node kept its leaders for minutes

**Found by** an independent tester (a model), on real processes. It was a regression of 5869b5e0.

**How it showed.** Reads of `hot/` took 2 s on all nodes for 12 s. Later only one node took 3 s. It led for 120 s, and writes got 503.

**Cause.** The delay that a node reports fell only with time, however many fast reads followed.

**Fix** (3b4afdf8). A read that starts and finishes between two ticks resets it.

**Cost.** If all nodes have both slow and fast reads, a slow one moves leaders, as before 5869b5e0.

**Test.** `transfer_leadership_when_hot_reads_of_peers_are_fast_again` in `crates/replication` fails without the fix. The tester's script passes.
