# A rebuild over a slow link saturates it and never finishes

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 32 groups with 19 MiB of rows in all. Node 3 starts on an empty disk, and its inbound link has 5 Mbit/s.

**Expected.** Ready after about 35 s, as with the same data in 6 groups.

**Observed.** It installs 11 of 33 snapshots in the first 30 s, and no further one in the next 100 s. The link stays saturated, and the node had received 71 MiB.

**Frequency.** 2 of 2, and once with 24 groups; control (6 groups) 0 of 2.

**Cause** (by reading): 16 transfers run at once (`crates/replica-store/src/snapshot/mod.rs`), each with a page of 256 KiB in flight. Those 4 MiB take longer than the fixed `request_timeout` of 5 s (`service.rs`). A late first page fails its transfer, and a later page is requested up to three times (`service.rs`), which lengthens the queue. The pacer's minimum, 1.5 MiB/s for each source, exceeds the link. Neither the timeout nor the concurrency adapts.

**Fix** (3dd865f9). The number of transfers from each source, and their timeout, [follow the delay of its pages](../catch-up.md#slow-links).

**Test.** The two `copy_many_groups_*` tests in `crates/replica-store/tests/store/snapshots.rs` fail without the fix, and so do 6 of 6 seeds of `slow-link-rebuild`.
With it, the tester's script was ready after 37 s, and had received 19 MiB, in one run.

**Cost.** A fetch from a silent source that nothing cancels fails after 35 s instead of 15 s, or later if that source was already slow. One page must arrive within 25 s.
