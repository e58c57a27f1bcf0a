# Two reads of one unreadable object put all leaders on one node

**Found by** an independent tester (a model).

**How it showed.** The store refused GETs of one object on every node. After two reads, the leaders of 40 streams went from 13, 15 and 12 to 0, 40 and 0, and stayed there.

**Cause.** Since 5c622fc, a node repeats a failed GET to test its access to the store, but its peer tested only the catalog and a small PUT. So the node took itself
for the only one that fails.

**Fix** (30c15b4). The peer tries the same range. If it fails there too and succeeds on no peer, the node forgets the failure, and so stops repeating it.

**Cost.** The probe's request and answer have changed, and a peer sends one more GET of up to 256 KiB.

**Test.** `keep_leadership_while_object_is_unreadable_on_every_node` in `crates/node/tests/lifecycle/store_binding.rs` fails without the fix. In the tester's
script, which it replaces, the leaders stay at 13, 15 and 12.
