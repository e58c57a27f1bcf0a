# `cluster trust-disk --all` took 2 s for each node

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a power loss, one machine stayed down and dropped packets. The command took 26 s for 11 nodes and 76 s for 47, and groups were unavailable meanwhile.

**Cause.** The command sent one request for each node, in turn. Each request asked every peer for that node's generations, and waited 2 s for the dead one.

**Fix.** The command sends one request with all nodes. The receiver reads their records in the bucket concurrently, asks each peer once for the generations of all of them (`ListPeerGenerations`),
and sends each node the same evidence as before.

| Rejected | Why |
|---|---|
| Concurrent requests from the command | A node runs eight commands at a time, and 1,000 nodes would still need a million calls |
| Skipping nodes without unverified replicas | It hides the refusal of a lost disk, and does not confirm a moved directory |

**Limits.** Below cluster version 10, each node still needs its own calls, and 16 nodes run at a time. Through a node of release 0.4, the command works as before.

**Tests.** `crates/node/tests/lifecycle/trust_all_disks.rs` checks the duration on a simulated clock and a refusal, at both versions.
