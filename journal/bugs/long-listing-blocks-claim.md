# A listing of over 30 s kept an `unclaimed` cluster from being claimed or recovered

**Found by** an independent tester (a model), on real processes.

**How it showed.** One group had 17 pages of objects, of which each took 2 s. `cluster claim-bucket` and `cluster recover` always failed.

**Cause.** `contains_object_matching` applied the timeout of one request to the whole listing.

**Fix** (4fec61e8). The timeout applies to each entry, as in `list_prefix`.

**Test.** `own_bucket_soon_after_claim_with_slow_listing_is_accepted` in `crates/node` needs a listing of at least 40 s. It was not run without this part of the commit. The tester's script passes for the claim.
