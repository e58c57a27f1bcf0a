# After a start without their volumes, the nodes' real disks counted as lost

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three nodes started on empty directories at their usual paths, and acknowledged nothing. Back on their volumes, as `cluster status` advised,
no group returned. `cluster recover` was the only way, and closed 60 of 60 streams.

**Cause.** The empty directory stored its WAL position in the freshness marker. The real WAL lacked it, and so counted as rolled back. In a larger cluster, the
[published position](empty-start-erases-position.md) had the same effect.

**Fix** (0299322). Each directory has a random ID, which its copies share. A start with another ID resets the marker as a reboot does, so the real disk is unverified and the
generations decide. A separate marker for each directory was rejected: two nodes that were replaced in turn would then return as a verified majority with old logs.

**Cost.** After an empty start, the marker no longer reveals a backup of the earlier directory; the published position still does. The identity file and the marker each have one more number.

**Tests.** `elect_leaders_on_latest_disks_after_start_without_volumes` in `crates/node/tests/lifecycle/ownership/positions.rs` fails without the fix.
`retain_position_until_directory_changes` covers the marker's file. The tester's script passes in its three variants.
