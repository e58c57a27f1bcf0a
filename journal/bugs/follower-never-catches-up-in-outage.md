# A follower of a busy group never caught up during an outage of the store

**Found by** reading, and by an independent tester (a model) on real processes.

**How it showed.** A follower missed 480 MiB of one group, and returned under 7 MiB/s. After 53 s it had received 1.2 GB in three snapshots, and was still behind.

**Cause.** Each delta resent all untiered bytes, so no round was shorter than the one before. With that fixed, the script still failed: on a busy machine the
pacing stayed at 1.5 MiB/s, below the appends.

**Fix** (521ede6, 6513ddf). If nothing was uploaded since its base, a delta omits the sealed segments that the follower has, and its fragments join their generation. A node
sends snapshots at least four times as fast as its busiest lagging group is written.

**Cost.** The installing checkpoint rewrites the rows of the new fragments, within the budget of deltas. Catch-up can delay commits beside such a group. While uploads
advance, a delta still resends the remaining backlog.

**Tests.** `omit_sealed_segments_that_the_receiver_has` and `exceed_writes_to_lagging_group_despite_delay` fail without their fixes. In the tester's script, the follower
catches up after 27 s.
