# Readers of an archived stream starve hot reads and new tails during a store stall

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The store stalls. 500 clients read one archived stream, whose table is not cached, through one node, and honor
`Retry-After`. A worker has 256 MiB, as by default on eight cores.

**Expected.** Only these readers get 503.

**Observed.** 17 of 28 reads and long-polls of a hot stream through that node got 503 `overloaded`. With the readers spread over
2,000 archived streams, 5 of 171 did. If the same readers request a cold stream with local rows, none of 246 is refused.

**Frequency.** 3 of 3. The control: 0 of 2.

**Cause.** A read that waits for a lookup (`crates/replication/src/reads.rs`) is never reported with `Reply::ColdPage`. The router
therefore keeps its whole page reserved as a hot read, for up to 8 s. Such reads bypass `COLD_PERCENT`, and fill `READ_PERCENT`
(`crates/router/src/requests/read_admission.rs`).

**Elsewhere (by reading).** Three more paths assume that a read without bytes, or without that report, never waits for the store:

- the gateway's hot page budget of a connection (`crates/gateway/src/client.rs`);
- the refreshes of tails, of which a group gets four at a time (`crates/router/src/tails/refresh.rs`);
- a leader search, whose probe reads a waiting request's name (`crates/router/src/requests/search.rs`, `send_probe`).

**Fix** (bdd89f44, c2cf1f36). A lookup reports its wait for the bucket, and its reads move to the [cold budget](../cold-waits.md) with a page of 32 KiB. That covers the other paths too.

**Cost.** Such reads get 503 sooner in a burst.

**Test.** The simulator's scenario `archive-stall-flood` fails without the fix. The tester's script had 0 of 236 hot reads refused.
