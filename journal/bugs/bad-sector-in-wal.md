# A bad sector in `wal/` stops every start of its node

**Found by** an independent tester (a model). **Open; no fix has been tried.**

**How it showed.** With one block that fails with EIO, even in an unused part of a file, 3 of 3 starts failed. The other nodes kept serving.

**Cause.** Recovery reads whole files, and a read error is neither retried nor taken for corruption, so no repair starts.

**Test.** `report_unreadable_file_as_corruption` in `crates/storage/tests/wal` is expected to fail.
