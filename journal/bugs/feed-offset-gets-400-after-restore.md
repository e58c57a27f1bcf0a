# A feed's saved offset got 400 instead of 410 just after a restore

**Found by** an independent tester (a model), on real processes at 1f20a8b8.

**How it showed.** A consumer that retried through `cluster restore` got 400 `offset_beyond_tail` for 40-80 ms (3 of 3 runs).

**Cause.** The [fix for a recovery](feed-offset-gets-400-after-recovery.md) recognized an old partition by the group's epoch and its list of partitions. A restored group has epoch 0 and an empty list.

**Fix** (2817e1fb). A read gets 503 if the stream is from an earlier epoch or cluster, has the feeds' content type, and either has a partition's name or is in a group that has not yet read the registry.

**Cost.** Another old stream with that content type, such as a fork of a partition, also gets 503 until its group has read the registry.

**Test.** `refuse_reads_of_restored_partition_until_it_is_replaced` in `crates/streams/tests/state_machine/feeds.rs` fails without the fix. The tester's script passes (3 of 3 runs).
