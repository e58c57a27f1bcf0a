# A drained node kept a second key in `positions/`

**Found by** the simulator, in seed 59000153 of `membership` at bee9f51.

**Cause.** A publication's PUT took effect, but not its DELETE. A node without replicas published nothing more, so it never deleted the other key.

**Fix** (3e21e09, made for outdated directories). A drained node keeps publishing after its directory check, and each publication deletes its other keys.

**Cost.** One publication a minute, or fewer in a large cluster, for each drained node that runs.

**Test.** `delete_leftover_position_of_drained_node` in `crates/node/tests/lifecycle/membership.rs` fails if a drained node does not publish. The seed was not run again.
