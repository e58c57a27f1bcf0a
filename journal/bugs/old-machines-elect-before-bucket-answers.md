# Old machines elect a leader before the bucket's first answer

**Found by** an independent tester (a model), on real processes, as a gap in [d4985a0](old-machines-elect-leader.md). **Open; no fix has been tried.**

**How it showed.** Three of five nodes crashed and moved. After a stop of all nodes, their old machines started without a reboot, while the store was down for 8 s or took
1.2 s for each request. Reads lacked an acknowledged append, and another append got its offset, in 5 of 5 runs. With a fast store, 0 of 2 runs showed that.

**Cause,** by reading. A replica without a permit campaigns after 2 s if all voters are up (`crates/replication/src/directory.rs`). The election ends its directory check,
and its node gets the permit later.

**Left to try.** Keep the check until the bucket has answered, for a replica whose first leader was elected without a permit.

**Test.** None yet.
