# A backup won a clean stop that its original had left unclaimed

**Found by** an independent tester (a model), as a lead. It was shown on in-memory nodes, not on real processes.

**How it showed.** A directory was copied after a clean stop, and then started during an outage of the store. It gave up its claim, rejoined and served. Later the copy started,
won the claim, and was verified although the bucket had later positions.

**Cause.** A won claim was taken as proof that no other successor had run.

**Fix** (bbd8e33). A claim counts only if the directory also has every position that its node has published.

**Cost.** One GET and one LIST beside each claim.

**Test.** `distrust_backup_of_clean_stop_that_nobody_claimed` fails without the fix.
