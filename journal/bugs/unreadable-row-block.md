# A bad sector in `rows/` made a stream unreadable through every node

**Found by** an independent tester (a model).

**How it showed.** Its reads got 503 while two intact replicas ran, and the node stayed ready.

**Cause.** EIO was not corruption, so nothing failed over or was repaired.

**Fix** (fd794ac). A read of a table that fails with EIO three times in 320 ms is corruption. A bad sector in `wal/` still stops every start of its
node; that was not attempted.

**Cost.** An EIO that lasts longer but is transient also causes a rebuild.

**Tests.** `report_unreadable_table_as_corruption` in `crates/storage/tests/row_store.rs` fails without it.
