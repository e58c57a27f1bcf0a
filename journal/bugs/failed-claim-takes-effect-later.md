# `cluster claim-bucket` reported a failure, and the claim then succeeded

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 256 groups and 22 s for each listing, the command failed after 60 s. The `unclaimed` cluster became the owner 32 s later.

**Cause.** The search for uploads of release 0.1 ran after the POST had been answered, and outlasted the command's timeout.

**Fix** (4fec61e8). The search [runs during the POST](legacy-search-blocks-challenges.md), whose duration the command does not count. A failed search gets 503, and queues no claim.

**Test.** `own_bucket_soon_after_claim_with_slow_listing_is_accepted` in `crates/node` fails without the fix. The tester's script passes.
