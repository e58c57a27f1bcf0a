# A recovery beside an undetected copy gives an offset other bytes

**Status:** fixed for copied files, which [a fingerprint reveals](../copied-directories.md) (e1f546e8). The tests that are called expected failures below now copy files, and pass.
What is called open still applies to snapshots that preserve the fingerprint. Since b7861e68 it also applies to a copy if the leader crashed before it could step down,
because cutting that entry [lost acknowledged appends](../kept-entries.md) after a move.

**Found by** the project's journal, by reasoning. It was reproduced on in-memory nodes.

**How it shows.** A deposed leader holds the uncommitted append X, which the other two voters have replaced with Y. One of them dies, and the other starts on a copy from
before Y that is as new as its last published position. `cluster recover` keeps the deposed leader's whole log, so X is read where clients have read Y.

**Cause.** The command drops uncommitted entries only if the missing and lost voters are a majority. The copy counts as intact.

**Proof that no fix exists.** Compare a run in which the copied node lost power at the time of the copy, and the leader committed X with the voter that then died, before it
could save the commit. The reachable disks and the bucket are equal. There, X was acknowledged and a majority of the disks is intact, so the command must keep it.
Dropping X in both runs would lose an acknowledged append after every dead node beside an unclean reboot, to protect against a rollback.

**Test.** `cut_overwritten_append_beside_undetected_copy_of_voter` in `crates/node/tests/lifecycle/ownership/undetected.rs` is expected to fail.

**Open case.** `cut_overwritten_append_beside_snapshot_of_voter` in `undetected.rs` is expected to fail.
