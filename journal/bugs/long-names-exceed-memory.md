# With long stream names, an overload exceeded the memory budget

**Found by** an independent tester (a model).

**How it showed.** With 300,000 names of about 980 bytes, nodes peaked at 136-140% of 512 MiB. An overload of 4 million short names reached 95-122%.

**First fix** (6895bfa). A dirty row was charged without its key, which a checkpoint copies three times. Requests were charged without their names, and checkpoints
[loaded the change log](checkpoint-loads-change-log.md). That left 106%, and the excess began with the first snapshots.

**Cause of the rest.** Snapshots were the wrong guess: they and the excess both follow from a replica that falls behind. A temporary allocator wrapper sampled a stack
for every 200 KB, and listed the live ones at each new peak. The load was halved, for nodes with 256 MiB and one worker on two shared cores, one of them at a lower priority.

| Owner at a peak | MiB | Why no budget counted it |
|---|---|---|
| Saved Raft states | 21-59, and up to 18 for their rows | Each has its group's unapplied entries. The store kept the last one of every group in memory, and each view an older one |
| A merge's input blocks | 9-66 | The table writer keeps each block's last key, which was a slice of the input block. Raft states and change records have blocks of up to megabytes |
| Top-level indexes | 9-22 | With keys of 1 KB, a block and an index partition of 4 KiB each held four keys. This grew with the number of streams |
| Proposals' names | 7-20 | The log's budget counts only the encoded entry |

**Fix** (1056a81, 6c6b24a). Raft states are read from the row store when a snapshot or a trim needs them. The writer gets a copy of a large row's key. Blocks and partitions hold at least 16
keys. Writes wait, and followers drop entries, while unapplied entries exceed an eighth of the log's budget; a leader's uncommitted ones count half.

| Highest node, one run each | Peak of 256 MiB |
|---|---|
| Before, with the profiler | 148% |
| Raft states and larger blocks | 121% |
| Also the limit, for committed entries only | 126% |
| Also the copied keys | 113% |
| Before and after all changes, without the profiler | 127% and 100% |

The original case then peaked at 83% and 90%, and at 105% in a run between them without the fix. Their throughputs were 6,850, 7,585 and 6,889 appends/s.

**Cost.** Checkpoints begin sooner with long names. A row miss among keys of 1 KB reads blocks of 16 KB. A trim reads its group's row. No format changed.

**Tests.** Each fails without its part: `count_copies_of_long_names_as_unsaved` in `crates/streams`, `bound_resident_indexes_of_long_keys` and
`free_input_blocks_of_large_rows_during_a_merge` in `crates/storage`, `free_the_raft_states_of_other_groups_while_a_view_is_open` in `crates/replica-store`, and
`bound_entries_that_wait_for_row_loads` in `crates/replication`.
