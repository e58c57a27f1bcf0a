# A group that is recovered from a corrupt survivor gets no second replica, and never uploads

**Status: open.** A fix was designed, and not built.

**Found by** an independent tester (a model), on real processes. Release 0.3 has it too.

**How it shows.** Two disks are lost, and the third has one inverted bit in `hot/`. `cluster recover` succeeds without a warning. After 90 s, a new stream of that group has one voter
and no uploaded byte, although its appends are acknowledged and the damaged streams are deleted (3 of 3 runs, and 0 of 2 without the inverted bit). The status shows the group as
under-replicated and moving, and another `cluster recover` finds nothing to recover. So the new writes exist on one damaged disk only.

**Cause,** from the log. Each snapshot and each upload fails on the corrupt fragment, and nothing ever drops that fragment.

**Why it stays.** Each way to drop the fragment destroys intact data, or needs a format that every reader of objects understands:

| Option | Objection |
|---|---|
| Commit the segment without an object | It discards the segment's intact fragments, which belong to other streams |
| Trim each damaged stream past the fragment | It discards that stream's earlier bytes, also those in the bucket |
| Drop the fragment once its streams are deleted | It also holds descriptors and receipts, so a restore could revive a deleted stream. The segment's checksum covers its bytes |
| Upload the segment with a recorded gap | Right, but reads, merges, erasure, restores, snapshots and the checksum must all accept gaps |

**Workaround.** Copy the readable streams elsewhere, stop the corrupt node, and recover without it or restore from the bucket.

**Test.** `replicate_groups_of_corrupt_sole_survivor` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs` is expected to fail.
