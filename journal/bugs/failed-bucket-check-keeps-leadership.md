# A node that could not verify its uploads kept its groups

**Found by** an independent tester (a model), on real processes.

**How it showed.** One node's proxy refused HEADs and listings, but passed GETs and PUTs. The node discarded each upload, and after 50 s all writes of the cluster got `hot_budget_exhausted`.

**Cause.** The probe that compares a node's access with its peers' sent only GETs and PUTs.

**Fix** (993c6da). Both sides of the probe also send a HEAD of the catalog. Listings are not probed, because an upload needs one only if its HEAD fails or misses the heartbeat.

**Cost.** One more request for each probe.

**Test.** `yield_leadership_while_only_own_heads_fail` in `crates/node/tests/lifecycle/store_binding.rs` fails without the fix. The tester's script passes.

**A regression.** A tester (a model) showed that if HEADs failed on all nodes, one that lost the whole store kept its groups. Since a42f72a, a peer's failed HEAD counts only if the asking node has no other failure.
`yield_leadership_without_store_beside_peers_whose_heads_fail` fails without that, and both scripts pass.
