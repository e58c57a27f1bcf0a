# Open: a removed directory's position outdates the next node with its ID

**Found by** an independent tester (a model), on real processes. [An earlier fix](reused-id-counts-as-removed.md) is incomplete.

**How it shows.** With one replica, a node is removed during an outage of the store. An empty one joins with its ID and restarts, and its groups need `cluster recover`.

**Cause.** Only the key of a removal is ignored, and no node can write that key in the outage.

**Failed fix** (c1ca747, reverted). A position's key had the map version in which its directory joined, and a directory ignored keys with a lower one. Another tester (a model) returned all nodes to snapshots,
which lowers the map version, and later started the discarded directory. It ignored the current one's position and led: 3 of 18 streams lost an acknowledged append. That is worse than this outage.

**Test.** `lead_with_id_that_was_removed_and_reused_during_store_outage` in `crates/node/tests/lifecycle/sole_voters.rs` is expected to fail.

**Workaround.** Give the new node an unused ID.
