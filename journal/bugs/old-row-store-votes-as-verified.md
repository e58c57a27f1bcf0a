# A node with an old or missing `rows/` voted as verified

**Found by** two independent testers (models), on real processes.

**How it showed.** One node of three restarted during an election, with its current `wal/` and an older or absent `rows/`. It logged
`trust=Verified` and elected a lagging voter. 15 to 21 of 48 streams lost an acknowledged append, and its offset got other bytes.

**Cause.** The first checkpoint, a snapshot and a removal change a replica without a WAL record. Over older rows, the later entries had a gap.
That lowered the replica's trust, but the next hard state in the WAL overwrote it. If no entry followed the snapshot, there was not even a gap.

**Fix** (faa40e4). After each such checkpoint, the WAL gets a record that names it, and the replica stays frozen until that record is durable. A
record that does not match `rows/`, or any gap, makes `rows/` corrupt, so the node rebuilds all its replicas. Making only the gap permanent
would have missed the case without a gap.

**Cost.** WAL batches and Raft states have format 3. Such a checkpoint waits for two more WAL syncs. WAL batches of earlier formats have no
record, so there only a gap is detected.

**Tests.** `refuse_wal_without_its_first_checkpoint` and `refuse_rows_from_before_snapshot` (no gap) in `crates/node/tests/lifecycle/old_rows.rs`
fail without the fix. `report_gap_in_version_2_despite_later_hard_state` covers the earlier format. The testers' scripts lose no append, also after
a clean stop and after a later checkpoint.
