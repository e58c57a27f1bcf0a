# A disk that is full of rows never archives them

**Found by** an independent tester (a model), on real processes at 4bf68e1a.

**How it showed.** A node with 100,000 new streams and a disk below its reserve had archived none after six times `tiering.archive_delay`, and appends got 503.

**Cause.** Idleness is measured in [service time](../service-clock.md), which stops while the group refuses appends.

**First attempt.** A stream also counted as idle if its last use preceded a search that was `tiering.archive_delay` old on the leader's monotonic clock. The test below then passed.
But in the tester's script, the eviction of 92,942 streams with long names took all 118 MiB of free space, and the node was still stuck 70 s later. An eviction writes a log entry,
a tombstone and a key of the change log before a merge frees anything. The change was withdrawn: a fix needs evictions that wait for space on every voter that the quorum needs.

**Fix** (d65e62c4). Evictions [now wait](evictions-fill-disk.md), and the same rule applies while the leader's disk is full. One real node on tmpfs, with a file that took the rest of its space, in one run each:

| Streams, and bytes of a name | `tiering.archive_delay` | Free MiB at first | Lowest sample | Creations resumed after |
|---|---|---|---|---|
| 60,000, 200 | 60 s | 164 | 164, every 10 s | 100 s |
| 60,000, 900 | 60 s | 138 | 138, every 10 s | 110 s |
| 100,000, 900 | 40 s | 172 | 72, every 50 ms | 70 s |
| 100,000, 900 | 40 s | 124 | 62, every 50 ms | 90 s |

A deletion every 10 s succeeded in all runs.

**Cost.** Evictions take space first, so deletions can be refused until the next merge. A stream that is used while the clock stands can be archived early.

**What remains.** The delay starts again with each leader. It does not run on a leader with space whose followers are both full, nor do evictions on a disk that refuses deletions.

**Test.** `archive_idle_streams_while_full_disk_stops_the_service_clock` in `crates/node/tests/lifecycle/full_disks.rs` was an expected failure.

**Open case.** `archive_idle_streams_while_only_followers_are_full` in `full_disks.rs` is expected to fail.
