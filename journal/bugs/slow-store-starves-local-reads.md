# A slow store delayed reads of local bytes

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 1.5 to 2 s of store latency, local reads and tails took up to 20 s, or got 503.

**Cause.** The shard charges each read its page and 16 KiB. The limit that should leave room for local reads charged only the page, and was
shared by all workers.

**Fix** (5c622fc). Each worker has its own limit, with the shard's charge.

**Cost.** Fewer small cold reads run at once. Searches for receipts are not charged to it.

**Tests.** `charge_small_cold_reads_what_their_shard_charges` in `crates/tiering/tests/tiering/slow_store.rs` fails without the fix.
