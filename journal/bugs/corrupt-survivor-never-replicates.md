# A group that is recovered from a corrupt survivor gets no second replica, and never uploads

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes. Release 0.3 has it too.

**How it shows.** Two disks are lost, and the third has one inverted bit in `hot/`. `cluster recover` succeeds without a warning. After 90 s, a new stream of that group has one voter
and no uploaded byte, although its appends are acknowledged and the damaged streams are deleted (3 of 3 runs, and 0 of 2 without the inverted bit). The status shows the group as
under-replicated and moving, and another `cluster recover` finds nothing to recover. So the new writes exist on one damaged disk only.

**Cause,** from the log. Each snapshot and each upload fails on the corrupt fragment, and nothing ever drops that fragment.

**Possible fix,** not tried. The plan names the corrupt fragments, and the new epoch records them as lost, so that snapshots and uploads skip them and reads get an error.

**Test.** `replicate_groups_of_corrupt_sole_survivor` in `crates/node/tests/lifecycle/forced_recovery/redundancy.rs` is expected to fail.
