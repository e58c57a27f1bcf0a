# A burst of large appends exceeded 30 s and the memory budget

**Found by** a developer (a model), in one full run of `tests/promises/run.py` at 6ed9e1e, beside a build and a simulator run. The test can **still fail** on a busy machine.

**How it showed.** Of 18,006 checks of bursts, 561 failed. The three that were printed are among 3,000 simultaneous appends of 8 MiB, and got 204 after 30.07 s.
One node with two workers peaked at 516 MiB of its 512 MiB. All checks of stored and returned data passed.

**Cause of the memory.** A temporary allocator wrapper listed the blocks above 1 MiB at each node's peak. A group accepted up to four uncommitted appends of 8 MiB at any budget,
and a checkpoint saved them in one row. The row store's copies of such rows took 72 to 146 MiB, in no budget.

**Causes of the time.** An upload counted nothing toward the deadline, so its waits of 15 s for memory and 20 s in all began late. By the kernel's receive times, one 503 arrived after 34 s.
The test's client also reads no answer while its uploads keep moving: answers lay in its sockets for up to 16 s.

**Fixes.** A group defers writes above 64 KiB while its proposals exceed a quarter of the log's budget (1495fba). A large body's upload counts toward both waits and the deadline, for up to 18 s (c2dd0a0).
Since the runs below, it counts [only if it has waited for memory](slow-upload-shortens-waits-of-batch.md).

| The bursts alone, mostly beside a build on the same five cores | Runs | Highest node | Latest arrival of an answer |
|---|---|---|---|
| Before | 3 | 407-475 MiB | 26 s in the one run that measured it |
| With the first fix | 2 | 374-377 MiB | 26 and 34 s |
| With both | 12 | 358-385 MiB | 18-28 s |

The full run then passed at its first attempt, with a peak of 398 MiB. In one of the two runs with only the first fix, 371 of the 3,000 writer timeouts before the bursts were late. That is about the share of one of the eight shards, whose groups
[pause](../service-clock.md) for the length of a stall plus 2.5 s, but no log shows one. It did not repeat in 10 bursts at cfbf1cb4 or 5 later ones, on three cores beside up to 24 busy loops.

**Failed attempt.** Sending a refusal before discarding the rest of its body did not reduce the client's uploads of 17 to 20 GB, or its stalls.

**Remaining failures.** In two of the twelve runs, 70 and 71 requests had no answer. In the one that was examined, they ended 14 to 16 s after their connections opened. That fits the client's
timeout of 40 s, which includes its wait for a connection: its event loop stalled for 25 of the first 26 s. Since daafa825 that timeout starts with the connection. [Later runs](../promise-check.md#release-03) still had late answers.

**A second attempt** (d143a5f6). An upload that had paused counted at most 18 s, so one of 26 s could be answered after 35 s. It now counts up to 24 s, which ends its request within 30 s.
A client that polls its 3,000 sockets without stalling did not show the bug in either version: three nodes on three cores answered every append within 17 s, in two runs each. The full promise check was not repeated.

**Open.** An upload that takes over 27 s counts only its pause, and one without a pause counts nothing. A node cannot tell a slow client from a stalled one, and an upload may take 5 minutes.
Counting every upload would leave one of 26 s no time for an election, and [had refused batches](slow-upload-shortens-waits-of-batch.md). `keep_all_waits_of_slow_upload_that_did_not_lack_memory` shows an answer after 37 s.

**Cost.** With 256 MiB for each worker, a group replicates one append of 8 MiB at a time, and a deferred one is sent again. After a counted upload of 24 to 27 s, a write has only 3 s.

**Tests.** `defer_bulk_writes_behind_an_uncommitted_largest_append` in `crates/replication` and `count_slow_upload_toward_its_waits_for_memory_and_for_a_leader` in `crates/gateway` fail without their fixes.

**Workaround.** Send smaller bodies, or retry.

**Open case.** `answer_slow_upload_within_30_s_of_its_first_byte` in `crates/gateway` is expected to fail. The burst and the late writer timeouts have no such test.
