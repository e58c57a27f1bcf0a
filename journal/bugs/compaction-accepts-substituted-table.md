# A compaction accepted a row table with another table's content

**Found by** an independent tester (a model), on real processes.

**How it showed.** One file in a running leader's `rows/tables/` was overwritten with the previous one. After a compaction and a restart, an acknowledged append was gone, and the next one got its offset.

**Cause.** Each block has only its own checksum. The start compares a table's ID with its file name, but a merge opened the file again without that check. Lookups and scans had the same mistake:
they accepted the other table's blocks if those had equal positions and sizes.

**Fix** (4f0b4e3). An open table keeps the header of its metadata block, whose checksum covers the ID and the creation time. Each merge step, lookup and scan first compares it with the file.
A difference is corruption, so the node quarantines its rows and copies them from its peers.

Hot files and objects have their checksums in the rows, and each sector of the WAL names its sequence number and run, so none of them has this mistake. A start still compared only the ID,
and [accepted a table of another node](start-accepts-table-of-another-node.md).

**Cost.** One `pread` for each table that a read consults. With 2 million rows (`row_store_load`, profile `sim`, three alternating runs), the median of a miss rose from 2.2-2.7 to 4.2-4.9 µs,
and that of a hit from 13.8-14.7 to 16.1-17.7 µs.

**Test.** `report_table_with_content_of_another_as_corruption` in `crates/storage/tests/row_store.rs` fails for all three kinds of read without it. The tester's script passed once, and twice
timed out while it waited for a new table's name, which a quarantine reuses. A copy that also accepts a quarantine there passes, and shows the loss without the fix.
