# Evictions to the archive filled a nearly full disk

**Found by** a developer (a model), on real processes, while working on [a related bug](full-disk-stops-archive.md).

**How it showed.** One node had 83 MiB free, and 100,000 streams with long names that were due for the archive. After 44,569 evictions it had no free space, and was still stuck 48 s later.

**Cause.** An eviction takes space until the rows are merged, like a deletion. Only deletions were refused on such a disk.

**Fix** (4820e57f). A leader that refuses deletions starts no run, and ends its evictions. A later pass archives the remaining streams. In one run of the same case, the samples never fell below 48 MiB,
and 69,332 streams were archived within a minute. Appends had not resumed by then.

**Cost.** The records of the streams that stay are uploaded again. A disk that another program keeps that full archives nothing.

**Second fix** (1211c892). A full follower stores a group's entries unless the voters with space form a quorum. Node heartbeats now say whether a disk refuses deletions, and the leader suspends evictions while it needs such a follower.
That case was shown in the lifecycle test below, not on real processes.

Waiting only when no quorum has space for evictions was rejected, by reasoning: two full voters would then still fill the third. The cost is that those two archive nothing until one of the three gains space.

**What remains.** A restore is exempt, and a follower of release 0.3 does not report its state. A follower that has dropped entries still takes the evictions among them once the quorum needs it.

**Tests.** `delay_evictions_while_disk_refuses_deletions` and `delay_evictions_while_quorum_needs_follower_whose_disk_refuses_deletions` in `crates/node/tests/lifecycle/full_disks.rs` fail without their fixes. They do not cover a run that ends early.

**Open case.** It has no test that is expected to fail.
