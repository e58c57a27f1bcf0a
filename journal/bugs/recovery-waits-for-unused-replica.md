# `cluster recover` waited for a replica that its group no longer uses

**Found by** the simulator: `feeds-recovery` seed 12, on a variant of 0e34e6e4 that is not in the history.

**How it showed.** Two of four nodes are lost, and the other two share a zone. One of them has an outdated directory, is the survivor of one group, and still has a replica of another group that has moved away.
Each `cluster recover` fails after 30 s with "has not replaced the WAL positions of its earlier disk yet", although the groups serve.

**Cause.** `has_remaining_evidence` waited until the survivor had no saved verdict on any replica. The unused replica's verdict lasts until it is replaced or removed. The placement gives the group no second replica in that zone,
so nothing replaces it. Since 2eac1ebf, a sole survivor also removes no replica, because that may be the only other copy. Both rules precede d1f6065f. By reading, the wait ends once a node of another zone has joined or returned.

**Fix** (ef43982b). The command waits only for a file `outdated` without a list, which applies to every replica. A listed verdict names a group and a generation of an earlier epoch, so it cannot concern a recovered replica.
No verdict changes: the unused replica stays outdated.

**Test.** `finish_recovery_on_survivor_with_outdated_replica_of_moved_group` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs` fails without the fix. It also reboots the survivor afterwards.
