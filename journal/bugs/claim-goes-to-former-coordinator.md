# A crash of the coordinator can drop a claim (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** In 3 of 7 runs with a crash of the coordinator, `cluster claim-bucket` failed after 56 s. A second run succeeded.

**Cause.** A node accepts the claim, and sends one unacknowledged message to the coordinator of its hint, which can be the former one.
The command repeats the claim only once in each term.

**Fix.** None was attempted.

**Test.** `apply_claim_that_is_accepted_after_coordinator_crashes` in `crates/node` is expected to fail. It shows the lost message, without the command.
