# A healthy cluster refused the end of a slowly uploaded batch

**Found by** an independent tester (a model), on real processes. It was a regression of [c2dd0a0](burst-of-large-appends-exceeds-limits.md).

**How it showed.** With a round trip of 70 ms and a few small appends, 24 of 80 items got 503 in a batch of 8 MB whose upload took 19 s.

**Cause.** The upload left 2 s for queues, in which each part of the batch waits for its own earlier parts.

**Fix** (99022fb). An upload counts toward the deadline only if it has waited for memory. The tester's script passes, also with two clients.

**Cost.** A batch that was slow and has also waited for memory can still have its later items refused.

**A second bug.** The same tester had three clients upload 8 MB each in 19 s to a node with 512 MiB. Two got 503 after 20.3 s, although memory was free after 22 s.
The pause ended 7 s before the deadline, which a write keeps for an election. Since d143a5f6, it ends 3 s before, and a write keeps at most half of its remaining time.
A write that starts that late can get 504 in an election. `let_slow_upload_wait_for_memory_that_is_free_before_its_deadline` in `crates/gateway` fails without that.

**Test.** `keep_all_waits_of_slow_upload_that_did_not_lack_memory` in `crates/gateway` fails without the fix.
`count_slow_upload_toward_its_waits_for_memory_and_for_a_leader` now lets its upload wait for memory in both cases.
