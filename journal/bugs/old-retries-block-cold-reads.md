# A burst of old retries never completed, and blocked cold reads

**Found by** an independent tester (a model), on real processes.

**How it showed.** 1,000 of 400,000 producers retried a cold append at once. About 100 were confirmed in 60 s, and cold reads of another stream got 503.

**Cause.** Each search decodes about 10 MB of receipts, but was admitted as 64 KiB. Hundreds queued on one thread, ahead of all cold reads, and timed out before they ran.

**Fix** (6a72507). Searches in more than 64 KiB share an eighth of the memory of cold reads, and wait for it for at most a quarter of their timeout. Three searches in local
segments run at a time. Lookups take at most half of a shard's read budget.

**Cost.** The excess of a burst gets 503 after 2 s. A search still decodes all receipts of its stream in the object.

**Tests.** `run_large_receipt_searches_one_after_another` in `crates/tiering/tests/tiering/read.rs` and `leave_half_of_the_read_budget_beside_receipt_lookups` in
`crates/replication/tests/scenarios/memory.rs` fail without the fix. So does `leave_a_thread_free_beside_receipt_searches_in_local_segments` without the limit of local searches. In the tester's script all 1,000 retries and all 60 reads succeed.
