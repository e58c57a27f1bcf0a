# A node with an outdated manifest counts merged objects as missing

**Found by** an independent tester (a model), as a [lead](leads-on-bucket-checks.md). A developer (a model) reproduced it.

**How it showed.** A node restarted cut off from its peers, after they had merged and deleted its objects. `tailwater_tiering_missing_objects_total` rose by 15 in 40 s on an intact bucket.

**Cause.** `confirm_object` counts each object of the local manifest that the bucket lacks. Without its peers, a node cannot tell a merge from a loss.

**Fix** (d7c67664). A node counts an object only if a peer finds it. One that no voter finds is counted by the leader, after a commit has shown that its manifest is current.

**Cost.** A group without a leader that may write to the bucket counts no lost object.

**Test.** `count_no_missing_object_on_isolated_node_whose_objects_were_merged` in `crates/node` counts 13 without the fix.
