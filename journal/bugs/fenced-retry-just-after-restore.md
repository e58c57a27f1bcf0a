# Just after a restore, a fenced retry got no offset

**Found by** an independent tester (a model), in a check of [the scan for ended epochs](fenced-retry-from-release-0-1.md).

**How it showed.** Writers repeated a stored append of an ended epoch every 10 ms during a restore. In six of seven runs, the first answer for 6 to 24 of 24 streams was 403 without `Stream-Next-Offset`,
which means that the append was not stored. Ten seconds later, the answers had their offsets.

**Cause.** The lookup assumed that a receipt is either in memory or in the last checkpoint. A restored receipt is in neither until the next checkpoint, and a group serves before that. In the outdated view,
the stream was absent, or its producer had not reached the epoch. The check for a partial restore came later in the lookup, and cannot recognize a checkpoint from before the restore's first entry.

**Fix** (46a27a0f). The query says whether the group was restored. If the view lacks the end of that restore, the leader requests a checkpoint, and the request is repeated.

**Cost.** A fenced request just after a restore waits for one checkpoint. No format changes, and the path of an accepted append is unchanged.

**Test.** `report_no_fenced_retry_as_unstored_before_checkpoint_of_restore` in `crates/tiering/tests/tiering/read.rs` fails without the fix. It covers a checkpoint from before the restore, and one from its middle.
The tester's script then got the offset in all 24 first answers, in three of three runs.
