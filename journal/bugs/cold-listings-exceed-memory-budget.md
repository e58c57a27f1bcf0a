# Listings that waited for the bucket took a node beyond its memory budget

**Found by** an independent tester (a model), on three real nodes, in 2 of 2 runs. It was a regression of c2cf1f36.

**How it showed.** The store stalled, and 400 clients listed a prefix with one archived stream. A node with a budget of 256 MiB reached 368 MiB, or 587 MiB with long names.

**Cause.** A [cold wait](../cold-waits.md) released the worker's only turn for cluster-wide listings. That turn was also the only bound on their merged entries, which take up to 2.3 MB each.

**Fix** (3aed8be2). At most four such listings of a worker wait for the bucket. A further one gets 503.

**Test.** `refuse_all_but_few_cluster_wide_listings_that_wait_for_the_store` in `crates/gateway/tests/http/cold_waits.rs` fails without the fix.
