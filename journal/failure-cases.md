# Failure cases from other systems

Each row is a way in which a similar system has failed. Test names can be passed to `cargo test`.

| # | Case | Behavior | Tests |
|---|---|---|---|
| 1 | An object's commit succeeds, but its reply is lost | The object stays. Only the sweep deletes, and only unreferenced keys | `keep_object_whose_commit_reply_was_lost`, tiering model |
| 2 | An upload or its commit fails | Nothing is trimmed | `upload_again_after_term_changes_during_put`, tiering model |
| 3 | The uploader restarts and flushes a range again | A new key is used, and only the next uncommitted segments are accepted | `use_new_key_after_ambiguous_put`, `commit_only_the_next_sealed_segments_above_the_fence` |
| 4 | A paused leader wakes, uploads and commits | The commit is rejected, and the object is swept | `collect_late_upload_of_deposed_leader_and_reject_its_commit`, tiering model, `upload-failover` |
| 5 | The sweep runs between upload and commit | A key at or below the fence can never be committed | `keep_uploads_that_await_their_commit_while_the_sweep_runs`, tiering model, `upload-failover` |
| 6 | A delayed DELETE meets a new upload | Keys are never reused | `survive_repeated_deletes_and_collect_replaced_object_that_reappears`, tiering model, `store-cut` |
| 7 | One of two snapshots of the same state is released | A transfer pins its own view, and snapshots are never objects | `keep_files_until_their_views_are_dropped`, `transfer_one_checkpoint_while_the_source_changes` |
| 8 | A name is deleted and re-created with flushes and deletions pending | Storage is keyed by stream ID | `keep_recreated_stream_while_the_old_incarnation_is_erased`, `random` |
| 9 | A range is trimmed, merged or deleted during a read | The read plans again | `follow_range_that_moves_after_planning`, `plan_again_when_the_object_is_deleted_during_a_read`, tiering model, `random` |
| 10 | Uploads are abandoned or overlap | Expiry uses stream rows only, and orphans are swept | `expire_on_time_despite_abandoned_uploads_and_leave_no_row_or_object`, `end_restore_at_upload_that_a_later_one_overtook`, `random` |
| 11 | A span of more than 2^32 offsets is compacted | Offsets are 64 bits wide | `merge_and_erase_offset_span_beyond_32_bits` |
| 12 | A listing has several pages, or deletions partly fail | The sweep and the restore page, and failed deletions are repeated | `sweep_several_pages_with_failing_deletes_but_not_other_clusters_or_epochs`, `empty_delete_queue_of_several_pages_while_deletes_partly_fail`, `restore_objects_beyond_first_page_of_listing` |
| 13 | A PUT succeeds but answers 500 | It counts as unknown; the retry has a new key | `use_new_key_after_ambiguous_put`, `store-errors` |
| 14 | Many small streams fill the budget | A group is sealed as a whole, by size or age | `seal_once_in_each_interval`, `store-stall` |
| 15 | The store stalls for ten minutes | Memory stays within its budget, and refusals are retryable | `drain_after_store_stall`, `store-stall` |
| 16 | A follower needs a snapshot while the store is down | Snapshots come from peers | `catch_up_from_delta_snapshot`, `catch_up_from_full_snapshot`, `store-stall` |
| 17 | A read goes through a lagging follower or a deposed leader | It is current, or refused | `refuse_read_on_deposed_leader`, `isolate`, `slow-links`, `pause` |
| 18 | A new leader overwrites a pending append's log index | The append is retried or fails; it is never acknowledged wrongly | `acknowledge_overwritten_append_only_after_its_retry`, `isolate`, `one-way` |
| 19 | A retry follows a failover, tiering or a trim | It gets the original offset, or 503 | `return_original_offset_for_every_earlier_sequence`, `erase_trimmed_prefix_but_keep_its_receipts`, `random` |
| 20 | A commit times out | The answer is 504 | `report_unknown_instead_of_not_stored_after_ambiguous_attempt`, `random` |
| 21 | Every node loses power after an acknowledgement | The append survives | `keep_data_through_power_loss_and_change_of_worker_count`, `reboot-all` |
| 22 | A replica with a damaged file stands for election | It is repaired from peers, and a lost log does not vote | `recover_from_flipped_bit_truncation_or_removal_of_any_file`, `corruption` |
| 23 | An empty or old disk returns while the write's other holder is cut off | No quorum forms | `exclude_node_with_old_disk_from_quorum`, `stale-quorum` |
| 24 | A leader has a hung disk or a partial partition | Leadership moves, or traffic is relayed. Detection is per node, so it includes idle groups | `fail_over_from_hung_wal_sync`, `hung-disk`, `partial` |
| 25 | One commit wakes 50,000 readers at different offsets | Fan-out runs in time slices | `wake_fifty_thousand_readers`, `fan-out` |

## Fault runs of release 0.1

Release builds on AMD EPYC virtual machines, one run each. No run below had a violation.

| Run | Commit | Result |
|---|---|---|
| `record` and `check` on four machines for 61 minutes, with tiering every 2 s: power loss to one or all nodes, 46 wipes, pauses, partitions, 45 clock jumps of 100 days in both directions, and store faults | `50b95ca` | 4.7 million operations; 65,000 objects written |
| The promise check and `record` together on six machines for 6 minutes: kills, pauses, a power loss, store faults, two joins, two drains and a removal | `1e0156a` | 965,000 and 597,000 operations |
| The promise check with its own faults | `8e42154` | 229,000 operations |
| `store-stall --duration 10m --rate 5000 --set storage.hot_budget=200MiB` | `8b90f48` | 298,000 operations. At most 416 MiB of a 512 MiB budget were resident. Appends got 503 at the hot budget, and the backlog drained |
| `upload-failover` | `8b90f48` | The bucket emptied in 25 s |
| `fan-out` | `8b90f48` | No campaign, and at most 208 MiB resident |
| Simulator, swarm seeds 900,000 to 1,000,099, and 1,000 seeds each of `membership`, `forks`, `retention`, `restore` and `forced-recovery` | `8e42154` | All passed |

A new range of 100,000 seeds can still find a stall: the last three found [none, two and one](bugs-found-by-simulation.md),
the last of them in the range above. None lost or changed a byte.

The longest write pause of any stream, with `failover --rate 30000` and 3,072 groups, is the worst of four runs over loopback on
6-core machines, on commit `04ff3ff`. The load went to the two other nodes, and saw no error.

| Fault | `kill` | `pause` | `isolate` | `hung-disk` | `one-way` | `partial` |
|---|---|---|---|---|---|---|
| Pause | 0.11 s | 0.82 s | 0.80 s | 0.08 s | 1.95 s | 0.71 s |
