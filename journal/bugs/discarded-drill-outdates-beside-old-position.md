# A discarded drill still outdated an intact disk, and the recovery cut an acknowledged append

**Found by** the simulator: swarm seed 1117, on a variant of 0e34e6e4 that is not in the history. It was the only failure in 3,000 seeds.

**How it showed.** Node 2 of three had replaced its disk, and the bucket still had a position of the earlier one. A drill published a position for node 2, which restarted before it had adopted that.
Then node 1 lost its disk. `cluster claim-bucket` discarded the drill, but the groups stayed without a leader, and status advised `cluster recover`. That closed a stream at 323 of 333 acknowledged bytes,
although two of three directories were the latest.

**Cause.** A saved verdict did not name its branch, and was dropped only if *all* lacked positions were discarded. The earlier disk's position is valid, so the drill's verdict stayed.
The same rule also dropped too much: beside only a drill's position, it dropped the verdict about a real successor that an observer had reported. The model then keeps a replaced entry.

**Fix** (ef43982b). Each verdict is [saved with its branch](../replica-verdicts.md#a-discarded-drill), and ends with that branch. The simulated operator now recovers whenever the status advises it after the faults have ended.

**The same mistake elsewhere.** Lifecycle tests showed these, and the same commit fixes them:

| Case | Before | Now |
|---|---|---|
| `cluster recover` follows the claim at once | Node 2 had not compared the positions again, and the append was cut | The node reports its replicas only after a comparison with the uncontested heartbeat |
| The status before the claim | It advised `cluster recover`, which refuses in a contested cluster | It advises the claim |
| Node 1 stays down, so no coordinator can accept a claim | [The append was cut](recovery-without-coordinator-cuts-after-drill.md) | The command refuses, and names a remedy without a loss |

By reading, a replica that was lost anyway also kept the drill's verdict, because its node stopped asking the bucket. It now asks while any replica has a voter as its successor.

**Cost.** Format 3 of the file `outdated`, from cluster version 9. Below that version, a node that restarts once more before the claim has the old rule. A node with such a verdict lists the positions each second until it has rejoined.

**Below cluster version 9,** no fix was tried. By reading, one is possible although release 0.3 must still read `outdated`: the branches could go into a second file, which that release ignores.
That file would need the checksum of the first, which release 0.3 can rewrite after a rollback, and an order of the two writes that survives a crash. A verdict that release 0.3 has saved would still name no branch.

**Tests.** In `crates/node/tests/lifecycle/forced_recovery/lost_claims.rs`, `keep_acknowledged_append_after_discarded_drill_beside_position_of_replaced_disk`,
`keep_acknowledged_append_in_recovery_just_after_drill_is_discarded` and `advise_claim_instead_of_recovery_beside_drill` each fail without their part of the fix. None ran on real processes.
`keep_acknowledged_append_after_discarded_drill_at_cluster_version_8` is expected to fail.
