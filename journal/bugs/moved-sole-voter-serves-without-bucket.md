# The old machine of a moved sole voter served old data while the bucket was silent

**Found by** a model that checked [which copies are undetectable](copy-after-last-publication.md), on in-memory nodes.

**How it showed.** A node with the only replica of a group crashed, and its directory moved to another machine, which acknowledged an append.
The old machine started without a reboot while the store was down, and acknowledged other bytes at the same offset.

**Cause.** The old machine's freshness marker still verified its directory, and a verified sole voter led after 2 s without an answer of the bucket.

**Fix** (ff48b13). It waits for the bucket, for `cluster trust-disk --skip-bucket-check` or for `cluster resume`.

**Cost.** A sole voter that crashes during an outage of the store stays unavailable until one of those. One that keeps running is not affected.

**Tests.** `refuse_appends_on_old_machine_of_moved_node_without_bucket` and `serve_without_bucket_until_restart_and_then_wait_for_operator` fail without the fix.
