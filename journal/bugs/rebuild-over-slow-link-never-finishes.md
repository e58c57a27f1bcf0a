# A rebuild over a slow link saturates it and never finishes

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 32 groups with 19 MiB of rows in all. Node 3 starts on an empty disk, and its inbound link has 5 Mbit/s.

**Expected.** Ready after about 35 s, as with the same data in 6 groups.

**Observed.** It installs 11 of 33 snapshots in the first 30 s, and no further one in the next 100 s. The link stays saturated, and the node had received 71 MiB.

**Frequency.** 2 of 2, and once with 24 groups; control (6 groups) 0 of 2.

**Cause** (by reading): 16 transfers run at once (`crates/replica-store/src/snapshot/mod.rs`), each with a page of 256 KiB in flight. Those 4 MiB take longer than the fixed `request_timeout` of 5 s (`service.rs`). A late first page fails its transfer, and a later page is requested up to three times (`service.rs`), which lengthens the queue. The pacer's minimum, 1.5 MiB/s for each source, exceeds the link. Neither the timeout nor the concurrency adapts.

**Elsewhere.** By calculation, any path below about 7 Mbit/s, or 13 Mbit/s with pages of large fragments. Packet loss can bring one TCP connection that low. Deltas and moves use the same code.

**Test.** [`rebuild_over_slow_link_never_finishes.py`](../../tests/known-bugs/slow/rebuild_over_slow_link_never_finishes.py) is expected to fail. The bug showed in its one run at f07b3f41: 12 snapshots were installed after 129 s.
