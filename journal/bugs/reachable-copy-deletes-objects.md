# A copy that had heard its original deleted objects

**Found by** an earlier review by a model, by reasoning. It was reproduced on in-memory nodes.

**How it showed.** Snapshots of all disks received the original's announcements, split off, and swept objects that they did not know.

**Cause.** An announcement allowed deletions for 30 s, also in groups that elected a leader afterwards. The copy's coordinator had learned the running session, and so announced `owner` at once.

**Fix** (f0f1394). A node deletes only under an announcement that is later than its first leadership of each group in this run. A coordinator allows deletions only after a
listing that began 3 s, plus three times a listing's duration, after its first heartbeat. A running original answers that heartbeat, and both are `contested`.

**Cost.** Deletions pause for about 4 s after each change of the coordinator, and for one report interval when a node first leads a group.

**What remains.** A copy that takes the place of a stopped node [gets the original's permit](copy-gets-permit-beside-original.md), so it serves.

**Test.** `delete_nothing_in_copy_that_has_heard_its_original` in `crates/node/tests/lifecycle/ownership/reachable.rs` fails without the fix.
