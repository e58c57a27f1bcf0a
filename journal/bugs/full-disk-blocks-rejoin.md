# Beside a nearly full disk, a rebooted node never rejoined

**Found by** an independent tester (a model).

**How it showed.** All three nodes ran, and every append got 504 until the disk was freed. Before the reboot, status was settled.

**Cause.** The full follower dropped entries because both other voters were up. The rebooted one needed its acknowledgement to be verified.

**Fix** (7712ba8). While a peer is full, heartbeats report unverified voters. A full follower takes entries beside such a node, or one with a stalled
disk. It counts as unhealthy while it lacks committed entries.

**Cost.** A field in the heartbeat. The full follower uses its reserve meanwhile, as it does beside a node that is down.

**Tests.** `verify_rebooted_follower_beside_one_with_a_full_disk` in `crates/replication/tests/scenarios/memory.rs` fails without it.

**Seen once since.** At 1668b29, on a busy machine, the tester's script failed in one of eleven runs: the rebooted node was ready, but the first appends to 10 of 48 streams were refused.
The script sends each append once, so the duration is unknown, as is the cause. No test shows this.
One possible cause, by reading only: a node is ready once its replicas are verified, but leaders refuse appends until its next heartbeat clears their bits.
