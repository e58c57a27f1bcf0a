# A second recovery moved a group to the first survivor alone

**Found by** the simulator's `lost-survivor`, in 1 of its first 100 seeds.

**How it showed.** The first survivor returned with an empty disk. Within 0.5 s of the second recovery, the new survivor made that node the only voter of the
metadata group. A restart then left the cluster without a leader, because the node had not yet replaced its earlier disk's positions in the bucket.

**Cause.** The cluster map adopts a group's actual voters as a move to them. That entry outlived the first survivor, and the second one carried it out.

**Fix** (2eac1ebf). A node ignores an entry that adds no node, has fewer voters than the cluster's replica count, and lacks that node. The planner replaces such an
entry with the actual voters at once.

**Cost.** None known.

**Tests.** `keep_group_on_survivor_of_second_recovery` in `crates/placement/tests/planner/main.rs`. A check in the simulator that no epoch has two sole
voters was wrong, and is removed: while only one zone is up, the planner may move a sole replica within it for balance.
