# After a drill, a recovery cut the first appends of a new term

**Found by** the author of b9d0febe (a model), by reasoning. It was reproduced on in-memory nodes, and is in no release.

**How it showed.** A leader crashed with an append that no other voter had, and two directories were copied. The other voters elected a leader, which acknowledged an append and lost its disk.
A drill recovered the copies, and kept the first append. The recovery of the two remaining originals then cut the acknowledged one.

**Cause.** A log that diverges from what an earlier recovery has kept [is cut](../copy-before-erasure.md#what-a-second-recovery-keeps), unless a commit shows that the group has continued. The follower had saved none in the new term.

**Wrong guesses.** The window was thought to be the term's first second. But each entry is saved with the commit index that came with it, so only appends that are proposed before the term's first commit are affected.
The first test passed for that reason, and now delays the new leader's sync. A drill of all three directories also keeps no such append.
The two histories were also called identical, and are not: in a real recovery, one of the replicas has voted in the conflicting entry's term.

**Fix.** A recovery saves the highest term that it has seen in each group. An entry of a later term shows that it started from old copies, so the next one keeps that entry.

**Cost.** Version 2 of `kept-logs/`, from cluster version 8 on.

**Test.** `keep_acknowledged_append_of_original_that_has_replaced_entry_of_drill` in `crates/node/tests/lifecycle/forced_recovery/verdicts.rs` fails without the fix.
