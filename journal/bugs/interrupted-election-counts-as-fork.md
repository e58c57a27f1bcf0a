# After an interrupted election and `cluster trust-disk`, a good disk counted as forked

**Found by** a model, as an unproven lead about the [refusal of forked logs](disk-of-drill-supersedes-running-quorum.md). A developer (a model) reproduced it on the Raft crate, but not on real processes.

**How it showed.** All three voters lose power, and A wins the unanimous election. B and C answer a heartbeat, but get no entry before A stops. An operator trusts their disks, and they elect a leader.
Their reports then proved that A's disk had forked, although it had committed nothing.

**Cause.** The proof assumed that every later leader has each confirmed generation. The winner of a unanimous election confirms its own before another voter holds the entry.
The randomized tests trust disks, but had not reached that order.

**Fix** (f24fa0f1). Only a generation whose entry the disk knows to be committed counts. The WAL records the commit index with each entry, so also with the confirmation.

**Cost.** A drill's disk that has recorded no commit of its new generations is no longer refused.

**Test.** `accept_disk_of_interrupted_unanimous_election_beside_trusted_disks` in `crates/raft/tests/raft/generations.rs` fails without the fix. The model's disk has no commit index, so
`detect_disk_that_has_run_in_copy_of_group` now restores it, as the WAL's replay does.
