# A merge of the archive fills a disk that holds the bucket, and blocks deletions

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Plain use of one node with the default bucket, `objects/`. Its archive tables exceed the reserve: 210 MiB here, or
0.7 to 3 million typical streams. Appends fill the disk until they get 503. One small archived stream is deleted.

**Expected.** The reserve stays free, and deleting more streams frees the disk.

**Observed.** After half of the erasure deadline, the free space falls from 146 MiB to 0, and stays there. Every `DELETE` gets
503 `hot_budget_exhausted` for the following minute, which is a whole erasure deadline. So users cannot free the disk. Reads continue.

**Frequency.** 2 of 2. The control, without archiving: 0 of 1. A run takes about six minutes.

**Cause.** `RunWriter::upload_table` (`crates/tiering/src/maintenance/archive/run_writer.rs`) checks neither
`is_disk_full` nor `disk_space.try_reserve_bytes`, as `merge.rs` and `rewrite.rs` do for segments. The full merge writes a
second copy of all tables until ENOSPC, and its uploaded tables stay.

**Elsewhere (by reading).** New runs and merges by size use the same path. By default, replaced tables stay for 42 hours, so several
smaller merges add up.

This repeats [the same mistake of segments' merges](merges-fill-local-disk.md).

**Fix** (67ce9013). A merge [reserves its whole output](../full-disks.md#a-bucket-on-the-nodes-disk) before it starts, and each table leaves half of the reserve. New runs, repaired
objects and restored objects reserve space too. Uploads had the same mistake, so appends now stop while the untiered bytes still fit as objects.

**Cost.** The names of deleted archived streams stay until twice the group's tables fit, and count in `tailwater_tiering_overdue_erasures_total`. Appends stop earlier by the untiered bytes.

**Tests.** `delay_merge_of_archive_until_it_fits_on_disk_that_holds_the_bucket` in `crates/node/tests/lifecycle/full_disks.rs` and
`keep_space_for_uploads_to_disk_that_holds_the_bucket` fail without it. In one run of the tester's script, the free space fell from 163 to 162 MiB, and the first deletion succeeded.
`delay_restore_until_its_object_fits_on_disk_that_holds_the_bucket` there, and `delay_replacement_of_missing_object_until_it_fits_on_disk_that_holds_the_bucket` in
`crates/tiering/tests/tiering/erasure_rounds.rs`, fail without their reservation. No test covers a merge that is abandoned. The status does not name the space that a restore waits for.
