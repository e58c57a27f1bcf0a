# After one large append with a sequence gap, other gaps got 503 for 19 s

**Found by** an independent tester (a model).

**How it showed.** On an idle cluster, an append of 8 MiB got 409 for its gap. One-byte appends with a gap in another stream then got 503 `overloaded` for 19 s.

**Cause.** The entry that confirms a gap was charged with its whole body to the shard's [budget](../overload.md) of 400 KiB/s, whatever the load.

**Fix** (1a3f148). Entries above 64 KiB have a budget of their own, and both budgets are full again whenever the shard has no parked append. The script's next gap gets 409 after 1.0 s.
A cap on each charge was rejected: a client that repeats large gaps would still get the small ones refused.

**Cost.** In an overload with appends of both sizes, gaps can take twice the bandwidth. A shard whose parked appends all leave can confirm one more burst a second later. Neither was measured.
Of several large gaps that wait at the same time, only those within the burst get 409, and the others 503.

**Tests.** `confirm_each_of_consecutive_large_gaps` and `confirm_small_gap_while_large_gaps_are_refused` in `crates/replication` fail without it.
