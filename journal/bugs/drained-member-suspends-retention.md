# After an upgrade, a stopped drained member suspended retention

**Found by** an independent tester (a model), on real processes.

**How it showed.** Node 4 was drained and stopped under de4f570. After the upgrade no stream expired, and `cluster status` showed a healthy cluster.

**Cause.** Since [fa9f819](mistyped-retention-deletes-streams.md), the first value waited for every member, and the status named only dead ones. A drained node never becomes dead.

**Fix** (acde3ce). A node without a value does not wait for drained members: they may stay stopped, and their setting applied to no stream. A later, shorter value still waits for them,
and the status names each unreachable member that is not active.

**Cost.** If the upgrade itself brings a typo to every other member, a stopped drained one no longer prevents it from applying. Nothing tells that from an intended value.

**Tests.** `expire_streams_after_upgrade_beside_stopped_drained_member` and `name_stopped_drained_member_that_delays_a_shorter_retention` in `crates/node/tests/lifecycle/retention.rs`
fail without it. The tester's script passes.
