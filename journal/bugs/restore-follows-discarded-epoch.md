# A restore used the history that a recovery had discarded

**Found by** two independent testers (models), on real processes.

**How it showed.** After a second `cluster recover` from the old voters, a restore exited 0 with 12 of 12 streams empty. Without the record
in `recoveries/`, it returned the discarded bytes. If the survivor had missed a merge, neither the recovery nor a later restore could read
the history.

**Cause.** The restore assumed that each epoch continues the previous one, and took a missing record for an empty one. It dropped a merged
object whole if that overlapped the new epoch.

**Fix** (d012c53). Version 2 of the record names each epoch's parent, and the restore follows only that path. An epoch that the record does
not explain needs `--accept-loss`. With that option, the restore cuts the survivor's bytes out of a merged object. The recovery's plan shows
the groups whose survivor refers to missing objects.

**Cost.** A new record format; version 1 is still read. A plan lists each affected group's objects. The recovered cluster itself still
cannot read what the lost voters had merged.

**Tests.** `restore_history_of_old_voter_after_second_recovery`, `report_missing_recovery_record_unless_reservation_suffices` and
`restore_from_merged_object_that_survivor_did_not_know` in `crates/node/tests/lifecycle/restore/recoveries.rs` fail on the parent commit.
The three scripts pass.
