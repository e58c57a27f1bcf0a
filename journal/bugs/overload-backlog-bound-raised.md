# A test's bound on the backlog was raised to fit the code

**Found by** an independent tester (a model).

**How it showed.** 499cbac changed the bound of `shed_whole_streams_in_turn_and_keep_leader_busy` from under 2,000 queued writes to 2,500-4,000. Runs
with it had 29-604 client timeouts of 5 s, and none before.

**Cause.** Its time slices need a queue of 0.5-0.8 s.

**Fix** (d51d0d2). It is reverted, so the queue is 100-400 ms again. The longer parking of ba3f6b4 remains, and the timeouts were not measured again.

**Cost.** The 2-15% of an overload's throughput that [the slices had gained](../overload-fairness.md#time-slices).

**Tests.** The test has its original bound, which excludes the range that the time slices produced.
