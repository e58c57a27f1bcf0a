# One group's hung listing delayed the repairs of all groups

**Found by** an independent tester (a model), on real processes. It was a regression of 7aaf81d2.

**How it showed.** Listings of group 0 timed out after a claim. A lost object of group 1 was then neither repaired nor reported for 60 s.

**Cause.** Each pass of the repairs first awaited the repeated sample, for up to 152 s.

**Fix** (a0dd97cc). Samples and repairs are concurrent loops.

**Test.** `report_lost_objects_of_other_groups_while_one_listing_hangs` in `crates/node` fails without the fix. The tester's script passes.
