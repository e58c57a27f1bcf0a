# After an outage of the store, `claim-bucket` fails, and its claim then succeeds

**Status:** fixed. A claim has [a deadline that the coordinator enforces](../outdated-state.md#the-outcome-of-a-command), which replaces the fix and the test below. `never_apply_claim_that_has_failed_in_outage` and `report_success_or_unknown_outcome_after_failed_heartbeat` cover it.

**Found by** an independent tester (a model), on real processes. [f696f90](claim-misses-concurrent-merge.md) made it more likely.

**How it showed.** The store answered 503 from 13 to 50 s after the command's start. The command exited with 1 after 75 s, and the cluster was the owner 3 to 5 s later.

**Cause.** Refused attempts counted toward the command's 60 s, which left less time than the coordinator's challenge needs.

**Fix** (53c65b9f). The 60 s start when the coordinator accepts the claim.

**Cost.** The command waits that long again after each change of coordinator.

**Test.** `wait_for_whole_timeout_after_refused_attempt` in `crates/cli/src/commands/cluster/claim_bucket.rs` fails without the fix.
The tester's script passed in both reruns.

**What that fix missed**, found by the same tester:

- An outage of 60 s that starts after the acceptance still gives exit status 1, and the cluster is the owner 13 s later. A started claim has no deadline within its term.
- With an election every 35 s beside a running original, the command still ran after 140 s. This is a regression of the fix, which stays because it removes a wrong answer.
