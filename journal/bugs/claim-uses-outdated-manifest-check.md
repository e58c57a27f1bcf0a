# A claim succeeded although the original had merged objects during its manifest check

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `superseded` copy ran `cluster claim-bucket`. While one group's listing took 28 s, the original merged another group and stopped. The command succeeded, and 12 objects were missing.

**Cause.** The claim discarded the heartbeats of a listing that followed the check.

**Fix** (1668b295). They are listed before the check, [as for the search](claim-ignores-answer-during-search.md). Any later heartbeat of another copy fails the claim.

**Limit.** By reading, an original that merges during the check without writing a heartbeat is still missed. Its deletions wait for `tiering.gc_grace`.

**Test.** `refuse_claim_of_copy_whose_original_writes_only_during_manifest_check` in `crates/node` fails without the fix. The tester's script passes.
