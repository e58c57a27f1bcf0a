# One missing object stopped all of a group's deletions

**Found by** an independent tester (a model), on real processes.

**How it showed.** A group with 50 KB of live bytes had 67 objects with 708 KB after 25 s, and kept growing.

**Cause.** d012c53 held the whole delete queue while any object was missing, but merges went on.

**Fix** (4428160). Only a queued object that shares a segment with a missing one waits. While it blocks the queue, the group does not merge.

**Cost.** Two requests and a HEAD of each replacement for each deletion in such a group.

**Tests.** `delete_merged_inputs_beside_missing_object_unless_they_hold_its_bytes` in `crates/node/tests/lifecycle/restore.rs` fails without
the fix.
