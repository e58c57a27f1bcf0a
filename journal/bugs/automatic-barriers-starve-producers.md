# Automatic barriers starved and serialized producers

**Found by** an independent tester (a model), on three real nodes. Each figure is one run on a busy machine.

| Program, on one stream | Release 0.4 | With the bug | Now |
|---|---|---|---|
| Appends in 6 s of a producer with a round trip of 100 ms, beside a loop of `tailwater append` (18/s) | 55 | 0, without an error | The loop sends no barrier |
| 16 tasks of one Python process, each with 20 rounds of `get_info` and a new producer's append | 1.2-1.9 s | 11.5-12.9 s | 1.9 s |
| The same with `read_text_page` | 1.6 s | | **12.9 s** |

**Causes.** An attempt that takes longer than the interval between barriers always has an outdated index, like the delayed attempt of a dead process. No node can tell them apart.
Also, a producer that followed any read waited for the earlier values of the process's other producers, which were waiting for theirs.

**Fix.** `append` sends a barrier only with `--fence`. A library raises the index by itself only up to 32, and then repeats the last barrier to learn the tail. So a running producer
loses at most 32 round trips, however many clients there are. Only a producer that compares its first value waits for the others.

A rate limit in each client was rejected, because short-lived or many clients would still exceed it. The cost of the fixed limit is that a stream's 33rd continuation needs an explicit barrier, as each did in release 0.4.

**What remains.** The last row: producers of one process that each follow a read to the tail of one stream take turns, at about 25 a second.

**Test.** `test_stop_raising_barrier_index_after_many_continuations`, and its equivalents in `continuations.test.js` and `late_attempts.rs`, which also counts the command's barriers.
