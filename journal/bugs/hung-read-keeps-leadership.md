# A leader whose disk hung only on reads stopped reads, and then all writes

**Found by** an independent tester (a model), on real processes.

**How it showed.** Reads of one node's `hot/` blocked, while its writes succeeded. Its streams got 503 for as long as was tried. It also uploaded nothing, so all nodes exhausted their hot budget.

**Cause.** Only WAL syncs, row loads and checkpoints were timed. A pending read [was probed](idle-leader-with-hung-disk.md) with a write.

**Fix** (86c1ebc). The store identifies its oldest unfinished read of a hot file, and each shard counts that read's age as a wait for the disk.

**Cost.** Two short locks for each read of a fragment. One read of 750 ms moves the node's leaderships.

**Tests.** `transfer_leadership_when_only_a_read_of_a_hot_file_hangs` in `crates/replication/tests/scenarios/leadership.rs` and `report_read_while_it_is_blocked` in `crates/replica-store/src/hot_files.rs`
fail without their parts of the fix. Both of the tester's scripts pass.

**A regression.** A tester (a model) showed that one stuck read and another node's power loss left groups without a leader. A node with a stalled disk does not campaign, but this one's WAL worked, so it had the longest log.
Since 4b62783, the read only lowers the node's fitness. `elect_leader_when_node_with_hung_hot_read_has_the_longest_log` fails without that, and all three scripts pass.
