# Beside a nearly full disk, a rebooted node never rejoined

**Found by** an independent tester (a model).

**How it showed.** All three nodes ran, and every append got 504 until the disk was freed. Before the reboot, status was settled.

**Cause.** The full follower dropped entries because both other voters were up. The rebooted one needed its acknowledgement to be verified.

**Fix** (7712ba8). While a peer is full, heartbeats report unverified voters. A full follower takes entries beside such a node, or one with a stalled
disk. It counts as unhealthy while it lacks committed entries.

**Cost.** A field in the heartbeat. The full follower uses its reserve meanwhile, as it does beside a node that is down.

**Tests.** `verify_rebooted_follower_beside_one_with_a_full_disk` in `crates/replication/tests/scenarios/memory.rs` fails without it.
