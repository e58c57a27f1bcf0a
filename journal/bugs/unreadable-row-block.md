# A bad sector in `rows/` made a stream unreadable through every node

**Found by** an independent tester (a model).

**How it showed.** Its reads got 503 while two intact replicas ran, and the node stayed ready.

**Cause.** EIO was not corruption, so nothing failed over or was repaired.

**Fix** (fd794ac). A read of a table that fails with EIO three times in 320 ms is corruption.
[The WAL](bad-sector-in-wal.md) and [compactions](bad-sector-in-compaction.md) followed later.

**Cost.** An EIO that lasts longer but is transient also causes a rebuild, [unless writes fail too](transient-read-error-counts-as-corruption.md).

**Tests.** `report_unreadable_table_as_corruption` in `crates/storage/tests/row_store.rs` fails without it.
