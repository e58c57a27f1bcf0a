# Listings stalled their leader's node, and exhausted its memory

**Found by** an independent tester (a model), on real processes, as three bugs.

| Load on one partition key | Before | After |
|---|---|---|
| 50,000 streams get 10,000 appends/s, and 24 connections repeat `limit=10` | 30 listings/s. Unrelated appends had a p99 of 9.6 and 16.5 s, and one run had 43 elections | 2,012 listings/s, a p99 of 27 ms, and no election |
| 60,000 streams. For 10 s, a client repeats `order=-updated`, and disconnects after 25 ms | Other groups' queries got 503, and timers were over 60 s late | 5 s later, no request failed and the read threads were idle. A timer was 0.6 s late |
| The same for 60 s, on 90,000 streams with appends | 943 to 1,338 MiB, with a budget of 512 MiB | 214 MiB |

The last column has one run of each of the tester's scripts, with a development build on a busy machine. Two variants of the first load also started no election: with `order=-updated`, 8 listings/s
(6 of 156 got 503) beside a p99 of 30 ms, and with metadata reads on 300 connections, 6,301 reads/s beside 51 ms. The second load also passes with archived streams.

**Cause.** Each query copied all unsaved rows under its prefix, on the worker and without a charge. Its job had no deadline, and shared one queue with timers, lookups and reads.

**Fix** (6f8899ba). See [what a query costs](../query-cost.md).

**Cost.** One more thread for every two workers. Newest-first listings of a key with thousands of recent changes can wait, or get 503.

**Tests.** `copy_only_the_unsaved_rows_that_can_be_in_the_answer` in `crates/streams`, and the three tests in `crates/replication/tests/scenarios/queries.rs`.
