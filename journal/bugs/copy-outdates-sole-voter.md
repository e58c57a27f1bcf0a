# Open: a copy that starts beside a restarting sole voter leaves the original unavailable

**Found by** the simulator: swarm seeds 3552 and 6889 of 0 to 7999, at 8f154bf.

**How it shows.** A cluster has one node. `start_cluster_copy` starts a snapshot of its disk while the original restarts. The original then
logs "this node has served from a later data directory", and requests still get `NoLeader` two minutes after the copy has ended.

**Cause**, from the logs only. The copy uses the bucket first, so the original takes its own directory for the outdated one. That refusal is
[documented](../../docs/recovery.md#sole-voters) and needs `cluster recover`. The fault's operator runs only `claim-bucket`, and only on a node
with an available group.

**Not fixed.** No fix was tried. Neither seed reports a wrong answer. A position does not show whether its run acknowledged a write.

**Test.** `lead_on_original_directory_after_unused_copy_has_run` in `crates/node/tests/lifecycle/sole_voters.rs` is expected to fail. It shows the refusal, not the seeds' race.
