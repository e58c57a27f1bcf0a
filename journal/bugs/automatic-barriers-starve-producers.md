# Automatic barriers starved and serialized producers

**Found by** an independent tester (a model), on three real nodes. Each figure is one to three runs on a busy machine.

| Program, on one stream | Release 0.4 | With the bug | Now |
|---|---|---|---|
| Appends in 6 s of a producer with a round trip of 100 ms, beside a loop of `tailwater append` (18/s) | 55 | 0, without an error | The loop sends no barrier |
| 16 tasks of one Python process, each with 20 rounds of `get_info` and a new producer's append | 1.2-1.9 s | 11.5-12.9 s | 1.9 s |
| The same with `read_text_page` | 1.4-1.9 s | 12.9 s | 2.5-3.7 s |
| The same in Node.js | 0.5-0.6 s | 3.6-4.0 s | 0.9-1.2 s |

**Causes.** An attempt that takes longer than the interval between barriers always has an outdated index, like the delayed attempt of a dead process. No node can tell them apart.
Also, a producer that followed any read waited for the earlier values of the process's other producers, which were waiting for theirs.

**Fix.** `append` sends a barrier only with `--fence`. A library raises the index by itself only up to 32, and then repeats the last barrier to learn the tail. So a running producer
loses at most 32 round trips, however many clients there are. Only a producer that compares its first value waits for the others.

A rate limit in each client was rejected, because short-lived or many clients would still exceed it. The cost of the fixed limit is that a stream's 33rd continuation needs an explicit barrier, as each did in release 0.4.

**Test.** `test_stop_raising_barrier_index_after_many_continuations`, and its equivalents in `continuations.test.js` and `late_attempts.rs`, which also counts the command's barriers.

## Concurrent continuations

After that fix, producers that each followed a read to the tail still formed a chain, in all three libraries: each waited for the barrier and the append of the previous one.
The wait only serves the comparison with the bytes right after the read. A producer that had sent nothing after that read can only put its first value there. So a successor
now omits such a producer unless one first value is a prefix of the other, and every repetition still fails with `stale_read`. It waits for all other producers as before, which forms no chain.
Comparing their values too was rejected, because a TypeScript producer keeps no reference to the appends in flight.

Python and Rust also waited for a stalled producer of a deleted stream with the same name, until the retry timeout. They now omit the producers of other incarnations, as TypeScript does since 248d5a79.

**What remains.** These programs take about twice the time of release 0.4, because the lookup, the barrier and the comparison add three requests to each round. Rust was not timed.

**Tests.** `test_wait_only_for_unsent_value_that_continuation_repeats`, `test_continue_beside_stalled_producer_of_deleted_stream`, and their equivalents in `continuations.test.js` and `late_attempts.rs`.
