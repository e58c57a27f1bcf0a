# A restore that copies one object at a time outlasts the simulator's final check

**Status: open,** a delay only. **Found by** an independent tester (a model), in two of 300 seeds of `feeds` and `archive-feeds`. Both fail with "group 0 has no leader", because that group is still being restored.

| Seed | Source's objects in the group | Store | When the check ends |
|---|---|---|---|
| 83000143 of `feeds`, at 8e06d826 | 756 | Up to 122 ms | 604 are copied, at five a second. Its budget for rewrites is 104 bytes |
| 83001027 of `archive-feeds`, at c92e14af | 392 | Up to 226 ms | It still uploads. Its budget is ample, and why it is slow was not examined |

With a longer limit, the second seed passes every check 31 s later. The first was not replayed with one on its commit.

At 93367301, 3 of 1,184 new seeds of `archive-feeds` (90003066, 90004015 and 90012840) and 1 of 1,047 of `feeds` (90000150) outlasted the check of their restored cluster. All four pass with a
longer limit, and end 22-74 s later. Their stores take up to 219-478 ms, and their budgets for rewrites have 161-10,207 bytes. Seeds 90000150 and 90012840 also fail at ed7b4c5e.

**Cause.** A [batch of concurrent copies](../restore.md#concurrent-copies) must fit in the budget for rewrites, and shrinks to one object after each pass of the archiver. Each batch takes three round
trips to the store. A real node has at least 10 MB for rewrites, so its batches are that small only with large objects or frequent passes. No fix was tried.

**Test.** `restore_small_objects_in_time_with_memory_for_one` in `tools/sim/tests/seeds.rs` is expected to fail.
