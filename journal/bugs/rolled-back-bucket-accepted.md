# Open: nodes serve from a bucket that is rolled back at the same address

**Found by** the project's journal, as the remainder of [the outdated copy at a new address](outdated-bucket-accepted.md).

**How it shows.** The nodes start and acknowledge appends, but reads of the bytes that were uploaded after the bucket's state fail with
`StorageUnavailable`. `cluster status` reports the missing objects, the groups keep every object that may replace them, and copying them back
repairs the streams.

**Cause.** `wait_for_cluster_store` compares the bucket with the saved heartbeat only if `url` or `endpoint` has changed.

**Not fixed.** No fix was tried. A refusal would keep new uploads out of the outdated bucket, but no node can recover bytes that only the
lost objects held.

**Test.** `keep_nodes_from_starting_on_bucket_rolled_back_at_same_url` in `crates/node/tests/lifecycle/store_binding.rs` is expected to fail.
