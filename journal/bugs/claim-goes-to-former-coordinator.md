# A crash of the coordinator can drop a claim

**Found by** an independent tester (a model), on real processes.

**How it showed.** In 3 of 7 runs with a crash of the coordinator, `cluster claim-bucket` failed after 56 s. A second run succeeded.

**Cause.** A node accepts the claim, and sends one unacknowledged message to the coordinator of its hint, which can be the former one.
The command repeats the claim only once in each term.

**Fix** (4fec61e8). The claim is a control request, which only the leader of the metadata group acknowledges. Otherwise the POST gets 503, and the command repeats it.

**Cost.** The node that gets the command needs a direct link to the coordinator, because control requests are not relayed.

**Test.** `apply_claim_that_is_accepted_after_coordinator_crashes` in `crates/node` fails without the fix. The tester's script passed 7 of 7 runs.
