# In a waiting cluster, a backup voted in groups that had left its node

**Found by** an independent tester (a model), on real processes. It is a regression of [ba377b1](drill-deletes-original-positions.md).

**How it showed.** After a reboot of all nodes, the faults of [an earlier bug](empty-disk-omits-removed-replicas.md) lost appends again.

**Cause.** If the bucket had a position of the backup, the later disk was assumed to be still rejoining, so the groups that it omitted were not suspected. A waiting cluster now keeps that position.

**Fix** (0aa363f). A position's key ends in `-complete` if its directory has rejoined every group.

**Cost.** `has_own_record` is computed before the positions of discarded branches are dropped, so a drill's complete position counts too. By reading, that can only make more replicas vote as lost,
beside another position that the directory lacks. The order stays, because the other one would remove a restriction.

**Test.** `elect_no_leader_with_omitted_replica_beside_retained_position` in `crates/node/tests/lifecycle/outdated_directories.rs` fails without the fix. The tester's script passes.
