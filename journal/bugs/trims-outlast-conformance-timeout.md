# A trim took 2 s with a flush interval of 100 ms

**Found by** the full CI, on a busy machine. A long-poll test of the tiered conformance suite exceeded its 3 s, and the suite took 350 s instead of 155.

**Cause.** Since e6f80461, a trim waits for a heartbeat that reports the upload. The nodes report once a second, and the coordinator looked at their reports once a second, whatever `tiering.flush_interval` was.
Each test that waits for cold bytes therefore took up to 2 s more.

**First fix** (42b465e2). The coordinator checks the bucket once in each flush interval. The suite still took 240 s, and the same test failed once more in CI.

**Remaining causes.** That test waits for two trims. A developer (a model) measured the phases of one, from a stream's creation, on three real nodes with the suite's settings. The guess had been the bucket's heartbeat alone.

1. Since 30e85845, an upload waits for a comparison of checksums, which started only with the group's next heartbeat, up to 500 ms later.
2. The coordinator learned of the commit from the leader's next report, up to 1 s later.

**Second fix** (63ef697b). The leader starts the comparison when it applies the seal. A flush interval below 1 s shortens the interval of reports in proportion, down to a tenth, while they are answered.
The coordinator's checks and the nodes' lookups follow the flush interval down to 100 ms.

| Median and maximum, in ms | Release 0.3, 24 streams | Before, 39 streams | After, 39 streams |
|---|---|---|---|
| Until the object's commit | 277, 314 | 463, 720 | 267, 311 |
| From then until the trim | 234, 292 | 612, 1,224 | 153, 338 |
| Total | 518, 573 | 1,120, 1,760 | 440, 646 |

On four cores of a busy machine, in one run each, the tiered suite took 120 s instead of 235, and the long-poll test 1.1 s instead of 2.7.

**Cost.** One more Raft heartbeat for each seal. Only with a flush interval below 1 s: up to ten times as many reports, and below 200 ms up to twice as many listings of the ownership records.

**Tests.** `allow_an_upload_without_waiting_for_the_periodic_heartbeat` in `crates/replication`, and `trim_within_a_second_with_a_flush_interval_of_100_ms` in `crates/node/tests/lifecycle/backlogs.rs`, fail without
the second fix. The conformance suite is unchanged.

`restart_recovered_nodes_during_store_outage` then failed, because it read six streams during an outage that were now trimmed within its 2 s. It has a `hot_retention` of an hour instead of zero (6d33f6ec), with the same faults and assertions.
