# Peers kept the address of a duplicate process for good

**Found by** an independent tester (a model), on real processes, in about 1 of 13 attempts.

**Cause.** An announced address was replaced only when the map changed that node's address.

**Fix** (50be295). Every 2 s, a node checks each address that differs from the map. It returns to the map's if the member answers only there. A plain expiry was rejected: with an
outdated map, it would lose the only working address.

**Cost.** Up to two calls every 2 s for each differing address.

**Test.** `return_to_the_address_in_the_map_after_a_duplicate_has_exited` in `crates/node/tests/lifecycle/identity.rs` fails without the fix.
The tester's script left no stale address in 50 attempts. In an earlier run, on cores that a 48-node cluster and builds also used, neither process exited within
its 30 s in one attempt; that was [another bug](duplicate-counts-as-crash-loop.md).
