# `cluster recover` waits for a replica that its group no longer uses

**Status: open.** The groups are recovered and serve, and no byte is lost. But the command never succeeds, and tells the operator not to restart a node.

**Found by** the simulator: `feeds-recovery` seed 12, on a variant of 0e34e6e4 that is not in the history.

**How it shows.** Two of four nodes are lost, and the other two share a zone. One of them has an outdated directory, is the survivor of one group, and still has a replica of another group that has moved away.
Each `cluster recover` fails after 30 s with "has not replaced the WAL positions of its earlier disk yet".

**Cause.** `has_remaining_evidence` waits until the survivor has no saved verdict on any replica. The unused replica's verdict lasts until it is replaced or removed. The placement gives the group no second replica in that zone,
so nothing replaces it. Since 2eac1ebf, a sole survivor also removes no replica, because that may be the only other copy. Both rules precede d1f6065f. By reading, the wait ends once a node of another zone has joined or returned.

**Left to try.** A saved list concerns only the replicas that it names, so the wait needs only a file that applies to every replica. In `has_remaining_evidence`, replace `has_saved_successor` with:

```rust
let disk = self.node.environment.disk.clone();
let has_unlisted_successor = move || match disk.read_file(OUTDATED_PATH) {
    Ok(content) => content.is_some_and(|content| decode_outdated(&content).1 != Successor::None),
    Err(_) => true,
};
self.node.environment.executor.run(Priority::Checkpoint, has_unlisted_successor).await
```

The seed and the test below pass with that, and so do the other lifecycle tests of recoveries, sole voters and outdated directories. Of 400 seeds each of `forced-recovery` and `survivor-copy`, two failed with it and one without, all in [another refusal](simulated-operator-waits-for-corrupt-survivor.md).
It is not applied, because it decides when a survivor may be restarted, and there was no time for the simulator's whole suite or an independent test.

**Test.** `finish_recovery_on_survivor_with_outdated_replica_of_moved_group` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs` is expected to fail.
