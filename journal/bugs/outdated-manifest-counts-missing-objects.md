# A node with an outdated manifest counts merged objects as missing

**Status: open.** **Found by** an independent tester (a model), as a [lead](leads-on-bucket-checks.md). A developer (a model) reproduced it.

**How it showed.** A node restarted cut off from its peers, after they had merged and deleted its objects. `tailwater_tiering_missing_objects_total` rose by 15 in 40 s on an intact bucket.

**Cause.** `confirm_object` counts each object of the local manifest that the bucket lacks. Without its peers, a node cannot tell a merge from a loss. No fix was attempted.

**Test.** None yet. One attempt with simulated nodes did not show it.
