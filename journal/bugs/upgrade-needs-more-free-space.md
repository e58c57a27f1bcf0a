# The upgrade from 0.2 needs 8% of `rows/` as free space, not 35 MB

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** A node of release 0.2 with 3 million streams (490-600 MB of rows) gets SIGTERM, and starts with 0.3 and 45 MB free.

**Expected.** It converts and serves.

**Observed.** It converts some tables, logs "a write waits for free disk space", and never listens. It ignores SIGTERM. Release 0.2 now refuses the directory, so only added space helps. With enough space, `rows/` grew by 7-9% in all five runs (254 to 275 MB, 565 to 611 MB). The need is that growth plus one table, which extrapolates to 8 GB for 100 GB of rows. The nodes of a full stop have similar sizes, so all can hang together.

**Frequency.** 4 of 4. Control (1 GB free): 0 of 3. With 258 MB of rows and 50 MB free, which is at the limit: 1 of 3.

**Cause.** `convert_table` (`crates/storage/src/rows/lsm/table/directory.rs`) replaces one table at a time, and the manual assumes equal sizes. Probably the new ones are larger because their blocks have 2 KiB instead of 4 (`writer.rs`), and are compressed only if that saves 25% (`block.rs`). Nothing checks the space before `recover_manifest` irreversibly raises the version. The retry loop (`full_disk.rs`) does not watch for signals.

**Elsewhere.** Release 0.1 has the same table format (not run).

**Fix** (b3d6e62a). A converted table has blocks of 8 KiB, each compressed if that saves a byte. The space of the largest table is checked before the manifest changes.
A full disk during the conversion fails the start, and the next start continues.

**Cost.** Until a merge rewrites them, a lookup in converted tables decompresses four times as much as in new ones. That was not measured.

**Tests.** `convert_earlier_tables_without_growth` in `crates/storage/tests/row_store_formats.rs` fails without it, where a table grows by 23%.
`refuse_conversion_without_space_and_keep_the_earlier_version` covers the check. In one run of the tester's script, `rows/` shrank from 621 to 544 MB, with 45 MB free.
