# One store error dropped a claim, and `cluster claim-bucket` succeeded

**Found by** an independent tester (a model), on real processes.

**How it showed.** The store refused the claim's heartbeat once. The command exited with 0, and all groups stayed unavailable.

**Cause.** The arbiter forgot the claim when it planned the heartbeat. The committed lineage still made the cluster `owner`, but no node learned that copies were discarded.

**Fix** (0aa363f). A claim lasts until its heartbeat is stored. After a change of the coordinator, the command requires a new `last_claim`; no test covers that part.

**Cost.** Each such error repeats the challenge.

**Test.** `complete_claim_after_failed_heartbeat` in `crates/node/tests/lifecycle/outdated_directories.rs` fails without the fix. The tester's script passes.
