# After a drill that recovered a snapshot, the original's recovery cut acknowledged appends

**Found by** the author of f29c2fb5 (a model), by reasoning. It was reproduced on in-memory nodes.

**How it showed.** All nodes crashed just after an append. A drill started a disk snapshot of one follower on the cluster's bucket, and ran `cluster recover`. The original started without its leader's disk,
and its recovery cut that append, although two of three directories were the latest.

**Cause.** The drill's position outdated that follower's original. The [exception for drills](recovery-after-recovered-drill-cuts-appends.md) needs a recovery from known copies, and nothing reveals a snapshot.

**Fix.** A recovery saves the term and last entry of each replica that it presumes to be current. A later one counts a replica that has at least those as an original, whatever its node has published since.
That is right after a real recovery too, because the directory took no further part in its epoch. Presuming all fenced replicas to be current was rejected: it would include snapshots from before a real recovery whose survivor had lagged.

**Cost.** About 7 bytes for each replica in `kept-logs/`.

**Second fix** (93509644). The entries were saved only from cluster version 8 on, so the bug stayed until an upgrade was finalized. But release 0.3 neither writes nor lists `kept-logs/`, so they are now saved at every version.
Only unreleased builds from before version 8 cannot read them. If release 0.3 has run the drill, they were never saved, and this rule has no input. No other rule was tried for that case, and it has no proof and no test.

**Test.** `keep_acknowledged_append_of_original_after_recovered_drill_on_snapshot` in `crates/node/tests/lifecycle/forced_recovery/verdicts.rs` fails without the fix.
`keep_acknowledged_append_after_recovered_drill_on_snapshot_below_cluster_version_8` was an expected failure, at version 7, before the second.
