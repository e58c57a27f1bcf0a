# A new node at a stopped member's address let a shorter retention apply

**Found by** an independent tester (a model), on real processes.

**How it showed.** Only a killed member had the longer `streams.retention`. Another node started at its address, and 50 of 50 streams vanished.

**Cause.** Neither the request nor its answer named a node, so the new one counted twice.

**Fix** (7dc5410). The answer has the node's ID, and another ID counts as no answer. The report on outdated directories had the same mistake, by reading, and has the same fix, without a test.

**Test.** `count_no_new_node_as_the_stopped_member_whose_address_it_has` in `crates/node/tests/lifecycle/retention.rs` fails without the fix. The tester's script passes.
