# One store error dropped a claim, and `cluster claim-bucket` succeeded

**Status:** the polling of the status is gone, with its tests. The command now gets [the outcome of its claim](../outdated-state.md#the-outcome-of-a-command).

**Found by** an independent tester (a model), on real processes.

**How it showed.** The store refused the claim's heartbeat once. The command exited with 0, and all groups stayed unavailable.

**Cause.** The arbiter forgot the claim when it planned the heartbeat. The committed lineage still made the cluster `owner`, but no node learned that copies were discarded.

**Fix** (0aa363f). A claim lasts until its heartbeat is stored. After a change of the coordinator, the command requires a new `last_claim`.
Another tester (a model) showed that it missed a reelection of the same node, so it also compares the new field `coordinator_term` (938fcc7). Repeating the request periodically was rejected:
each one lists all objects, and gives a running copy another challenge to miss.

**Cost.** Each such error repeats the challenge.

**Test.** `complete_claim_after_failed_heartbeat` in `crates/node/tests/lifecycle/outdated_directories.rs` fails without the first fix, and
`require_new_last_claim_after_reelection_of_coordinator` without the second. Both testers' scripts pass.
