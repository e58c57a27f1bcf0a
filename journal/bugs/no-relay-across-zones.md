# A cut between two of three zones made a ready node fail a third of its requests

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 15 nodes whose IDs were consecutive in each zone, 10 of 24 appends through node 1 still got 503 after 55 s, although the third zone reached both others.

**Cause.** A search for a relay tried only the eight nodes that follow the searching one, however long it had failed.

**Fix** (bc73ad3). After 400 ms, it draws from all active nodes. Eight nodes spread over the IDs were rejected, because a stride can coincide with the order of the zones.

**Cost.** A search for a dead node can open two connections in each round. Rounds slow down to one a second, and an idle connection closes after 60 s.

**Test.** `relay_through_third_zone_whose_nodes_have_distant_ids` in `crates/node/tests/lifecycle/links.rs` fails without the fix.
