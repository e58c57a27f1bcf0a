# After a start on empty disks, backups of a majority elected leaders

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of five nodes lost their disks, started empty, and then on backups that the bucket had shown as outdated. Their shared groups elected leaders,
and gave an acknowledged offset other bytes. In a new cluster, the reverse happened: the two nodes' latest disks were refused after the empty start.

**Cause.** An empty directory rejoins its node's other groups, and so publishes a position. That deleted the lost directory's, and listed generation 0 for the
replicas that had not rejoined. A later generation on a backup then counted as a rejoin, and generation 0 on the latest disk as outdated.

**Fix** (bfa8e4d). A position omits lost replicas, and a node deletes the positions of its earlier runs only once it lists every group in which it votes.

**Cost.** Until then, the new directory lacks a position, so `cluster trust-disk` refuses it.

**Tests.** `elect_no_leader_on_backups_after_start_on_empty_disks` and `elect_leaders_on_latest_disks_after_start_on_empty_disks` in
`crates/node/tests/lifecycle/ownership/positions.rs` fail without the fix.
The tester's script waits for the deletion of the earlier position, which no longer happens. It passes if it waits for the new position instead.
