# A majority of fast clocks applies `Stream-Expires-At` early

**Status: a limit.** One fix was built, and reverted.

**Found by** a developer (a model).

**How it shows.** A preloaded library stepped the clocks of all three nodes forward by 10 minutes. All 24 streams with 5 minutes left were gone within 4 s.

**Cause.** A deadline is judged by a majority of the voters' clocks. Nodes often share one time source, so they can be wrong together.

**The attempt** (65805c34). Each node noted the `Date` header of the store's responses, continued the highest value on its monotonic clock, and limited its wall time to 3 s after that.
In the same experiment, all 24 streams survived the step, a restart of all nodes with the wrong clocks, and the correction.

**Why it was reverted.** An independent tester (a model) shifted only the store's `Date`, by -60 s. A node has no limit before the store's first response, and then its time stepped back by 57 s.
In a rolling upgrade, 39 of 39 expired streams returned, and 22 of 22 after restarts in an outage of the store. `order=-updated` also ranked a later write below an earlier one. With a `Date` in 1979,
`Stream-Expires-At` stopped firing, and erasure missed its deadline.

The step back could be prevented, but the rest cannot. With all nodes ahead or the store behind, every comparison of two clocks gives the same result. So any rule that saves these streams lets
one wrong clock, which the fault model tolerates, overrule all others. The old bug needs a wrong majority, which it excludes.

**Open case.** `keep_stream_until_its_expiry_time_beside_fast_majority_of_clocks` in `crates/replication/tests/scenarios/clocks.rs` is expected to fail.
