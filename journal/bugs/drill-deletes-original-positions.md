# A drill deleted the position that refuted a sole voter's old directory

**Found by** the simulator: `survivor-copy` seed 5 at 005963b, with two leaders in one term.

**How it showed.** A sole voter moved, served, and returned to its old directory, which was refused. Snapshots of all disks then ran while the original was stopped. After `cluster claim-bucket`
on the original, the old directory led without the later entries.

**Cause.** The snapshots' first publication deleted the original's positions, and the claim discarded those of the snapshots. No evidence was left.

**Fix** (ba377b1). Unless the cluster is `owner`, a node keeps the positions of other branches. It adds them to its file `runs`, so they do not count against the directory that has replaced them.

**Cost.** Those objects stay until the cluster owns the bucket. That [caused another bug](retained-position-releases-omitted-replicas.md).

**Test.** `lead_no_group_on_backup_after_claim_has_discarded_drill` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix. With it, 1,000 new seeds each of `survivor-copy` and `forced-recovery` passed.
