# A restart right after a recovery on an empty disk needed a second recovery

**Found by** an independent tester (a model), on real processes. de4f570 has it too.

**How it showed.** The survivor had an empty disk, and restarted as soon as `cluster recover` had succeeded. Its groups stayed unavailable. After a wait of 20 s they served.

**Cause.** `has_remaining_evidence` requires `was_outdated`, which was set only if a replica depended on the directory. An empty disk has none, although the bucket has the lost disk's position.
The command also succeeded when [its wait](restart-forgets-recovered-backup.md) of 30 s expired.

**Fix** (16565f1). Every comparison with the bucket sets the flag. An expired wait fails the command, and a repetition waits again for each survivor that is still a sole voter.

**Cost.** The command takes until the survivor has deleted the earlier positions. If that node has other replicas to copy, it can fail although the groups serve, and must be repeated.

**Tests.** `lead_on_recovered_empty_disk_after_immediate_restart` and `fail_recovery_until_survivor_has_replaced_positions` in `crates/node/tests/lifecycle/sole_voters.rs` fail without the fix.
The tester's script passes with one replica and with three.
