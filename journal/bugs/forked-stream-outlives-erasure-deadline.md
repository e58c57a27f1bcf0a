# The bytes of a deleted stream with forks outlive a short erasure deadline

**Status: open.** No fix was built.

**Found by** an independent tester (a model), in four runs with a `streams.erasure_deadline` of 40 s. The bytes were gone 45 s later.

**How it shows.** With a deadline of 30 s, two streams are deleted, and one has a fork from before its only append. At the deadline, one file still has that append, and none has the other stream's (22 of 22 runs).

**Cause.** A deleted stream with forks [keeps its bytes for 30 s](../forks.md), for copies in progress. Their erasure starts only then, and its period leaves no time for that. The wait also pauses like any timer.
At the default of 7 days, the period ends over a day before the deadline.

| Option | Why it was not built |
|---|---|
| Shorten the wait with the deadline | Apply would need the setting, and so a new cluster version. A slow copy would also fail sooner |
| Start each erasure round 30 s earlier | It cannot meet a deadline near 30 s, and the test's small groups already start at once |

**Workaround.** Set the deadline at least a minute below the one that you need.

**Test.** `tests/known-bugs/forked_stream_outlives_erasure_deadline.py` is expected to fail.
