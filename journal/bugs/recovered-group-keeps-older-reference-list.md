# A recovered group kept an older reference list in the bucket

**Found by** the simulator, in one of the fixed `swarm` seeds, after an unrelated change had shifted their timing.

**How it showed.** Two minutes after a forced recovery, a group still had two lists of the new epoch in `references/`. That wastes one small object.

**Cause.** Two successive leaders each published a list. The sweep deleted older lists only in a restored cluster, or if the group had removed bytes.

**Fix** (aacd31ef). It also deletes them in every recovered group.

**Test.** `delete_older_reference_list_of_recovered_group_without_deletions` in `crates/node/tests/lifecycle/restore/recoveries.rs` fails without the fix.
