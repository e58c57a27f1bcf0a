# Evictions to the archive filled a nearly full disk

**Found by** a developer (a model), on real processes, while working on [a related bug](full-disk-stops-archive.md).

**How it showed.** One node had 83 MiB free, and 100,000 streams with long names that were due for the archive. After 44,569 evictions it had no free space, and was still stuck 48 s later.

**Cause.** An eviction takes space until the rows are merged, like a deletion. Only deletions were refused on such a disk.

**Fix** (4820e57f). A leader that refuses deletions starts no run, and ends its evictions. A later pass archives the remaining streams. In one run of the same case, the samples never fell below 48 MiB,
and 69,332 streams were archived within a minute. Appends had not resumed by then.

**Cost.** The records of the streams that stay are uploaded again. A disk that another program keeps that full archives nothing.

**What remains.** A leader with space does not wait for a follower without any, and a restore is exempt.

**Test.** `delay_evictions_while_disk_refuses_deletions` in `crates/node/tests/lifecycle/full_disks.rs` fails without the fix. It does not cover a run that ends early.
