# Beside a full follower that needed a snapshot, a rebooted node never rejoined

**Found by** an independent tester (a model), on real processes.

**How it showed.** One disk was nearly full for 20 s, and another node rebooted. A minute later, 3 or 4 of 12 groups had no leader, and 87 to 100% of all appends got 503.

**Cause.** [The earlier fix](full-disk-blocks-rejoin.md) let the full follower take entries, but the log that it lacked was compacted, and it refused snapshots.
Heartbeats had one flag for any unverified voter, so the stuck groups also blocked the appends of the others.

**Fix** (e5ddd20). A full voter without which there is no quorum accepts a snapshot until a quarter of its reserve is left. Heartbeats have a mask of 61 bits
for the groups with an unverified voter.

**Cost.** The heartbeat's format. A snapshot that does not fit still blocks its group until space is freed, and the appends of the worker's groups that share its bit.

**Tests.** `verify_rebooted_node_beside_full_follower_that_needs_a_snapshot` and `accept_appends_in_other_groups_while_full_follower_blocks_one` in
`crates/node/tests/lifecycle/disk_faults.rs` each fail without their half of the fix. The tester's script passes.

**A regression.** A tester (a model) showed that with a backlog that does not fit, the follower exited with ENOSPC and could not restart, or stayed stuck after the faults.
Discarded snapshots left sparse hot files, which were copied without a check of the free space, and the snapshots that free space had the same limit. Since 9077b7f, a
file is copied only if it fits, and a snapshot for a quorum leaves three eighths of the reserve. `copy_fragments_on_low_disk_only_if_they_fit` in
`crates/replica-store/tests/store/maintenance.rs` fails without the first; only the script covers the second. That script failed in 7 of 9 runs, and passes 7 of 7.
A snapshot that does not fit is still staged and discarded repeatedly.

**Later** (4c8a8ec7). A snapshot for a quorum was refused at three eighths of the reserve even if nothing needed that space, and at the whole reserve if the disk was not yet full.
It now leaves [as much as the node has untiered bytes](../full-disks.md#dividing-the-reserve), and one that does not fit is repeated alone, after a delay.
`verify_rebooted_node_beside_follower_with_an_eighth_of_its_reserve` fails without that. A snapshot that does not fit at all still blocks its group, and the groups that share its bit.
`serve_group_beside_full_follower_whose_backlog_does_not_fit` shows that, and is expected to fail.
