# Directories that had lost the claims of their clean stops elected a leader

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs.

**How it showed.** Two nodes moved, and the new machines published no position during an outage. The old machines and a lagging voter then elected a leader unanimously, and reused an offset.

**Cause.** Only published positions restricted votes.

**Fix** (717d870). A lost claim without a position restricts all of the directory's replicas.

**Cost.** A copy in a drill can win those claims too. The original then needs [`cluster claim-bucket`](copy-outdates-sole-voter.md).

**Test.** `elect_no_leader_with_majority_of_lost_claims_until_claim_of_bucket` fails without the fix. The tester's script passes.
