# A disk that is full of rows never archives them

**Found by** an independent tester (a model), on real processes at 4bf68e1a. Open.

**How it showed.** A node with 100,000 new streams and a disk below its reserve had archived none after six times `tiering.archive_delay`, and appends got 503.

**Cause.** Idleness is measured in [service time](../service-clock.md), which stops while the group refuses appends.

**Tried.** A stream also counted as idle if its last use preceded a search that was `tiering.archive_delay` old on the leader's monotonic clock. The test below then passed.
But in the tester's script, the eviction of 92,942 streams with long names took all 118 MiB of free space, and the node was still stuck 70 s later. An eviction writes a log entry,
a tombstone and a key of the change log before a merge frees anything. The change was withdrawn: a fix needs evictions that wait for space on every voter that the quorum needs. [So far](evictions-fill-disk.md) they wait only for the leader's.

**Test.** `archive_idle_streams_while_full_disk_stops_the_service_clock` in `crates/node/tests/lifecycle/full_disks.rs` is expected to fail.
