# After a restart, `cluster trust-disk` accepted the loser of a claim

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node moved, and served during an outage of the store. Its old directory lost the claim, and the command refused it. After one
restart, status advised the command, it succeeded, and 24 of 24 streams lost an acknowledged append.

**Cause.** The lost claim was only in memory. So was the verdict of the bucket, which `--skip-bucket-check` then bypassed.

**Fix** (3e21e09). The loser renames `clean-stop` to `outdated`, which works on a full disk. A later position in the bucket creates that file too. It is
removed once no replica depends on the directory, or `cluster claim-bucket` has discarded the other copy.

**Cost.** The removal follows the last rejoin by up to two seconds. After a reboot in that interval, beside a dead voter, the
command refused a good directory. Since f29c2fb5 the file [lists generations](../replica-verdicts.md), which a rejoin exceeds.

**Tests.** `refuse_to_trust_loser_of_claim_after_restart` fails without the fix. `refuse_to_trust_copy_from_before_clean_stop` covers the saved verdict. The
tester's script passes.
