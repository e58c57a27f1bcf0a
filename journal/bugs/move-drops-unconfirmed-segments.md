# A move of the replicas destroyed the last copy of bytes that the bucket lacked

**Found by** an independent tester (a model), on real processes, during the takeover delay. A developer (a model) reproduced the tester's lead on `rolled_back`.

**How it showed.** The bucket lost objects whose segments were still local, and the ownership was `waiting` or `rolled_back`. Three new nodes replaced the old ones. Reads then got 503 for good.

**Causes.** A snapshot omitted all committed segments, although a node may drop only those whose objects it has found. A repair also needed the right to delete, so it waited for a day after a reboot of all nodes.

**Fix** (b6026f0). Without that right, the leader uploads the segments under a new key, because the original of a copy may have deleted the old one. That left a window of some seconds, and did not apply to `rolled_back`.
It also ran in `contested` copies, where it hid the missing objects for which `cluster claim-bucket` fails. Since 16a9a52 it needs `owner` or `waiting`.

**Second fix** (c8a6006, 842b260). A snapshot starts at its source's first unconfirmed segment, and the receiver trims those segments after its own confirmation. Suspending moves was rejected: a dead node must be replaced in any state.

**Cost.** Snapshot messages have version 4. After a restart in an outage of the store, a snapshot has up to `tiering.hot_retention` of further bytes, and may not use the receiver's reserve. A damaged fragment among them fails one snapshot.

**Limits.** A snapshot omits the segments up to a damaged one, and all committed ones if the source keeps over twice its hot budget of them. The receiver drops those that its source has confirmed or lacks.

**Tests.** `repair_missing_object_before_takeover_delay_has_passed`, `replace_no_missing_object_beside_another_copy` and `repair_missing_object_after_all_replicas_have_moved_during_rollback` in
`crates/node/tests/lifecycle/ownership/missing_objects.rs` each fail without their change. So do `keep_unconfirmed_segments_of_snapshot_until_receiver_confirms_them` and
`omit_damaged_unconfirmed_segment_from_next_snapshot` in `crates/replica-store/tests/store/snapshots.rs`. The tester's script is lost. A new one shows both cases on real processes before the fixes, and passes after them.
