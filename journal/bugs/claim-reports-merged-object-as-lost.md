# `claim-bucket` reported lost objects in an intact bucket

**Found by** an independent tester (a model), on real processes.

**How it showed.** With frequent merges, a slow store and `tiering.gc_grace=0s`, 1 of 14 claims got 409 and the advice to run `cluster restore`. All data was readable.

**Cause.** The check read a manifest and then listed the bucket. A merge could delete its inputs in between. `cluster recover` uses the same check.

**Fix** (942afba). An object is reported only if a manifest that is read afterwards still has it. Otherwise the group is checked again.
The tester's script, which is probabilistic, then saw no such refusal in 9 claims.

**Cost.** A second read of the manifest for each group with a missing object. If every attempt meets a deletion, the claim fails with an error that asks for a retry.

**Test.** `claim_intact_bucket_whose_objects_are_merged_during_the_check` in `crates/node` fails without the fix.
