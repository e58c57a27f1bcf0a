# A transient read error counted as corruption

**Found by** an independent reviewer (a model), by reading.

**How it showed.** Only in tests. One failed read of a hot file marked its replica as corrupt. An EIO of 320 ms in `rows/` quarantined all replicas
of a node, which an outage of a shared disk array would do to all nodes at once.

**Cause.** Hot files had no retry, and nothing told a bad sector from a disk that fails everything.

**Fix** (1f80d3c). A hot file is read three times in 320 ms. In `rows/` and `wal/`, a read must fail once more after a synced write has succeeded.
Otherwise the error stays an I/O error, and no file changes. `ENODATA`, which direct I/O gives for a medium error, counts like EIO; that has no test.

**What remains.** A read that fails for over 320 ms while writes succeed cannot be told from a bad sector. In a hot file, a longer outage of the
whole disk still starts a repair, which drops nothing before a peer's copy has arrived, and [ends once the bytes are read intact](simulated-operator-waits-for-corrupt-survivor.md).

**Tests.** `report_only_lasting_read_error_as_corruption` in `crates/replica-store/tests/store/recovery.rs` fails without the fix.
`report_bad_sector_in_merge_as_corruption_unless_whole_disk_fails` and `change_nothing_while_the_whole_disk_fails` in `crates/storage` cover the write.
