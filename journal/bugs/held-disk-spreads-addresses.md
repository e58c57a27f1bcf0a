# A drill's disk that was held at its start gave the original the drill's addresses

**Found by** a developer (a model), in a lifecycle test of [the check that holds it](disk-of-drill-supersedes-running-quorum.md). It has not run on real processes.

**How it showed.** After a power loss, node 2 started first, on a drill's disk, and waited as it should. No group of nodes 1 and 3 became available, even once that disk was replaced.

**Cause.** A node answered requests for its cluster map before its startup checks. Without a coordinator, the others poll for a newer map, and so adopted the drill's, with its addresses.
The check did not introduce the outage: with it disabled, the same test also ends with 0 of 8 groups.

**Fix** (dd76a197). A node shares its map only once the checks of its node ID, its store and its recovery IDs have passed.

**Cost.** An empty node cannot join through a seed that still waits in those checks. A disk that they admit still spreads its map.

**Test.** `keep_addresses_beside_held_disk_of_drill_after_power_loss` in `crates/node/tests/lifecycle/ownership/forks.rs` fails without the fix.
