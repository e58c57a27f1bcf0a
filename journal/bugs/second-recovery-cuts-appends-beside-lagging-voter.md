# A second recovery cut acknowledged appends beside a voter that had missed an election

**Found by** an independent tester (a model), on real processes. It was a regression of 2eac1ebf, and in no release.

**How it showed.** Node 2 crashed, and nodes 3 and 1 elected leaders, acknowledged appends and crashed. Node 3 was recovered alone, and lost its disk. The recovery of nodes 1 and 2,
on their latest directories, cut the last append of each group that had moved from node 2 to node 3 (4 of 4 runs).

**Cause.** A fenced replica counted as outdated if its term differed from the highest last term, because the first survivor might then have served other entries.
Every replica that has missed an election has an earlier term, so no current majority remained.

**Fix** (b9d0febe). Each recovery [saves what it keeps](../copy-before-erasure.md#what-a-second-recovery-keeps), and a later one cuts only entries that conflict with that. The guess from terms is deleted.

**Cost.** One small object for each recovery, which each plan reads.

**Test.** `keep_acknowledged_append_in_second_recovery_beside_voter_that_missed_election` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs`.
