# Tails of archived streams silence a hot stream's tail

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The default 3,072 groups, and uncached archive tables (`storage.archive_cache=0B`). One worker has tails on 40 archived streams and on one hot stream of the same partition key, which has been idle for 11 s. The store stalls, and the group's leader gets SIGTERM.

**Expected.** The hot tail delivers the next append at once, or ends.

**Observed.** The append is acknowledged, and a plain read returns it. The tail stays open, and delivers it after 79 s. That matches 8 s for every four archived tails.

**Frequency.** 4 of 4. Without the archived tails, 0 of 4 (at most 0.1 s). With a store that answers 503, the delay was 4 s, and with a latency of 2 s it was 0.6 s (one run each).

**Cause.** After a leader change, each subscription needs a refresh, of which a group runs four at a time (`crates/router/src/tails/refresh_queue.rs`). `refresh.rs` assumes that "a refresh never waits for the object store". For an archived stream it waits up to 8 s for its lookup (`crates/replication/src/reads.rs`), fails, and queues again (`refresh.rs`).

**Elsewhere (not run).** The refresh after a link reset or a `PATCH` of the expiry, and TTL renewals, use the same queue. The [search for a leader](leader-search-waits-for-bucket.md) and the [admission of reads](archive-lookups-starve-hot-reads.md) have the same assumption.

**Fix** (bdd89f44). A refresh gives up its slot once its leader [reports the wait](../cold-waits.md).

**Cost.** After a failure, such a refresh is repeated after 1 s instead of 200 ms.

**Test.** `refresh_a_hot_tail_behind_those_that_wait_for_the_store` in `crates/router/tests/router/cold_waits.rs` fails without the fix. In the tester's script, the tail delivered within 0.1 s.
