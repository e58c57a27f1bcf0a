# A member that had missed a longer `streams.retention` deleted streams

**Found by** an independent tester (a model), on real processes.

**How it showed.** The value was raised on all running nodes, and a drained one returned with its old setting. With one replica, 105 of 300 streams vanished. With three such nodes and three replicas, all did.

**Cause.** A node [asked the members](mistyped-retention-deletes-streams.md) only if its setting was shorter than its saved value. Heartbeats carry the value only between nodes that share a group.

**Fix** (6bc9152). Each run expires nothing by retention until a majority of the live members has answered, and takes the longest value.

**Cost.** Each start calls every member. A minority that starts alone expires nothing by retention. A node that kept running [did not save a longer value](restart-forgets-longer-retention.md).

**Test.** `ignore_old_retention_of_member_that_was_stopped_during_an_increase` in `crates/node/tests/lifecycle/retention.rs` fails without the fix. The tester's script passes with one replica and with three.
