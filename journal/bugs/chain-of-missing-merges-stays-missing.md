# A long chain of missing merges is not repaired

**Open.** **Found by** an independent tester (a model), on real processes at 2ff0a6f6.

**How it shows.** 24 streams get 16 rounds of appends, whose objects are merged repeatedly. A script deletes every merged object, including the intermediate ones, and restarts the nodes. Reads still get 503 after 30 s,
although all flushed objects are in the delete queue (4 of 4 runs). With 8 rounds, the [repair](memory-snapshot-shares-session.md) succeeds. If the intermediate objects stay, it takes at most 6 s (3 of 3 runs).

**Cause.** Unknown. Probably one merge of all flushed objects differs in its bytes from the nested merges, and the repair commits only an exact reproduction.

**Fix.** None was tried, for lack of time.

**Test.** `repeat_chain_of_missing_merges` in `crates/node/tests/lifecycle/ownership/memory_snapshots.rs` is expected to fail. It passes if only the chain's last output, of 480 KB, is deleted.
With smaller appends, a chain of the same 16 rounds that ended in 101 KB was repaired. So the trigger may be an object of several blocks of 256 KiB, and not the chain's length.
