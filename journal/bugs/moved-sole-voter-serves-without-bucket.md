# The old machine of a moved sole voter serves old data while the bucket is silent

**Status: open.** No fix was built, and none is proven impossible.

**Found by** a model that checked [which copies are undetectable](copy-after-last-publication.md). It was shown on in-memory nodes, not on real processes.

**How it shows.** A node with the only replica of a group crashes. Its directory moves to another machine, which acknowledges an append, publishes its position and stops.
The old machine starts without a reboot while the store is down. It lacks the append, and acknowledges other bytes at the same offset.

**Cause.** The old machine's freshness marker still verifies its directory, so the start looks like one after a crash. A verified sole voter waits 2 s for the bucket,
and then leads without its answer. The running nodes grant it the serving permit.

**Possible fixes.** The node could wait for the bucket, which would stop a sole voter after any crash during an outage of the store. Or peers could remember each node's
last run and report it, which would help only while one of them keeps running.

**Way around.** Delete the old directory after a move, or reboot the old machine.

**Test.** `refuse_appends_on_old_machine_of_moved_node_without_bucket` is expected to fail. `lead_no_group_on_old_directory_beside_running_nodes` shows that the same
machine leads no group if the bucket answers.
