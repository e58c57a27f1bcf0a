# A recovery erased intact replicas before they had copied the survivor

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three nodes were moved after a crash, and recovered. The survivor's disk failed one second later, and 24 of 24 streams were lost, although the other
two disks had never failed. In a second case, the survivor had one bad bit, and the only other replica lagged. The command waited 30 s for a repair, succeeded, and
so erased the only intact copy of those bytes.

**Cause.** The first append of a later epoch erased a replica. The wait for repairs treated its timeout as success.

**Fix** (2eac1ebf). A replica [stays fenced](../copy-before-erasure.md) until a verified snapshot replaces it. The command fails with 409 `corrupt_survivor`, and changes
nothing, if its survivor stays corrupt beside an intact replica.

**Cost.** A copy needs space beside the old replica. In the second case, the operator must start a missing node or choose between two losses. No mechanism
copies single fragments from a lagging replica, which would lose nothing.

**An attempt that ended at its first measurement.** The plan was to fetch a corrupt fragment from a peer by its length and checksum, and write it back in place, which needs no trust in the peer's log.
But each node cuts fragments at its own checkpoints. After 600 appends to three in-memory nodes, of which one had restarted, node 1 had 56 fragments. Only 14 of them existed on node 2, and 23 on node 3 (one run, with no lag).
So most damage would have stayed, and the transfer was not built. A fix must instead rebuild a fragment from the peer's byte ranges, descriptors and receipts, or replace a prefix of the survivor's state with the peer's.
Either needs a new message. Nothing shows that to be impossible.

**Tests.** `recover_again_from_fenced_replicas_if_survivor_fails_before_its_copy` and `refuse_corrupt_survivor_that_lagging_replica_cannot_repair` in
`crates/node/tests/lifecycle/forced_recovery/redundancy.rs`, and the simulator's `lost-survivor`.
`combine_corrupt_survivor_with_lagging_intact_replica` is expected to fail.
