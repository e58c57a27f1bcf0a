# After GETs of an object had timed out, a node that lost the store kept its leaderships

**Found by** an independent tester (a model), on real processes.

**How it showed.** GETs of some objects hung on every node. When one node later lost the store, it still led its groups after 35 s, so they uploaded nothing.

**Cause.** A peer [repeats the failed GET](unreadable-object-moves-all-leaders.md) with a timeout of 3 s, inside a probe of 1.5 s. A GET that hung was therefore never reported as
unreadable, and its range stayed recorded. A node with such a range confirms no peer's loss of the store.

**Fix** (035e762). The peer reads the range beside the catalog, and gives each 1.4 s. In the tester's script, the node then leads nothing.

**Cost.** If that GET takes over 1.4 s on every probed peer, a node forgets its own failed GET until the next one.

**Tests.** `yield_leadership_without_the_store_after_gets_have_timed_out_on_every_node` in `crates/node/tests/lifecycle/store_binding.rs` fails without the fix.
