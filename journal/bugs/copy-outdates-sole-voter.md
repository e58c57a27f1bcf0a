# A copy that runs while a sole voter is down leaves the original unavailable

**Status: partly open.** The case of the seeds has a remedy that loses nothing. In the other, the refusal is necessary.

**Found by** the simulator: swarm seeds 3552 and 6889 of 0 to 7999, at 8f154bf.

**How it showed.** A snapshot of a one-node cluster started while the original restarted. Requests still got `NoLeader` two minutes after the copy had ended.

**Cause.** The copy won the claim of the clean stop, and the original then won the ownership of the bucket. `cluster claim-bucket` discarded a claimant only in a superseded cluster,
so only `cluster recover` was left, which closes every stream.

**Why the original must refuse.** Compare a move. The winner claims the stop, gets its permit from a peer or from `cluster resume`, acknowledges an append, and dies before it publishes a
position. The bucket and the loser's directory are then the same as after a drill. A second claim, made after the permit and before the first acknowledgement, could tell the
two apart. It was not built.

**Fix** (717d870). `cluster claim-bucket` discards a claimant without a position in any state of the cluster, and status advises it if that copy has served no client. The
simulated operator follows that advice (bcb16bd).

**Cost.** If the claimant did serve, that command gives its appends' offsets other bytes, as it does for any copy that it discards.

**What stays open.** A copy that has led in the original's cluster is a move, whether or not a client used it. It can have acknowledged an append after its last position, so
the [same proof](copy-after-last-publication.md) applies. Start the copy again, or run `cluster recover`.

**Tests.** `lead_after_claim_of_bucket_has_discarded_winner_of_clean_stop` fails without the fix. `lead_on_original_directory_after_unused_copy_has_run` passes since e1f546e8, because [copied files](../copied-directories.md) of a crashed node no longer lead.

**Open case.** `lead_on_original_directory_after_unused_snapshot_has_run` in `crates/node/tests/lifecycle/sole_voters.rs` is expected to fail.
