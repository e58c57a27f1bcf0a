# A lost object was not uploaded again

**Found by** an independent tester (a model), on real processes.

**How it showed.** The store acknowledged a PUT and dropped it. Both followers noticed and kept their bytes, but the leader dropped its
copy, and reads got 503.

**Cause.** The leader took its own PUT as confirmation, and only a leader repairs.

**Fix** (37d78af). The leader confirms each object with a HEAD, like its followers, and so finds it missing while it has the segments.

**Cost.** Three HEADs for each object instead of two. An object that vanishes after all three is still only reported.

**Tests.** `upload_again_after_acknowledged_put_is_lost` in `crates/node/tests/lifecycle/store_binding.rs` fails on d012c53. The script
passes.
