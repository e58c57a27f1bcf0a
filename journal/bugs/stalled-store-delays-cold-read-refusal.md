# While the object store stalls, a cold read is refused after 17 s instead of 8 s

**Found by** an independent tester (a model).

**How it showed.** The store accepted requests without answering. A cold read got its 503 after 17 s through each node, and the retry of an append whose
receipt was in the bucket got 504 instead of 503. With a store that fails at once, both got 503.

**Cause.** The router abandons an attempt after 3 s, 6 s and 12 s, and ignores late replies. The leader refuses after 8 s, so only the third attempt,
sent at 9 s, is answered in time. An abandoned write counts as ambiguous, which turns its 503 into 504.

**Fix** (bf8e684). While a read or a receipt lookup runs, its leader extends the attempt every 750 ms, up to 12 s. It stops if its disk stalls or it loses the
leadership, because another node would then answer sooner. The script gets 503 after 8.0 s, also for the retry.

**Cost.** A new reply in the peer protocol. A repeated attempt no longer duplicates a slow read.

**Tests.** `extend_attempts_that_wait_for_the_store_unless_the_disk_is_stalled` in `crates/replication`, and
`extend_attempt_that_waits_for_the_store_until_its_refusal_or_the_longest_timeout` in `crates/router`, fail without it.
