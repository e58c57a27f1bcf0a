# A claim misses a merge that runs during its manifest check

**Status:** fixed. A claim now waits until the ownership is known, and [refuses a superseded cluster](../outdated-state.md). `cluster recover` checks the objects after its probe, and the heartbeats after that.

**Found by** an independent tester (a model), on real processes. It shows on 1668b295 and on 4fdf08b2.

**How it showed.** A `superseded` copy ran `cluster claim-bucket` without `--accept-loss`, and one group's listing took 25 s. Meanwhile the original merged and deleted objects of the other group, and was then killed.
The command exited with 0, `missing_objects` was up to 16, and bytes that both clusters had got 503. The same happened when the `tiering.gc_grace` of an earlier merge ended during the check. If the original keeps running, the command fails.

**Cause.** Since 1668b295, another copy's heartbeat during the check fails the claim. But a merge or a deletion needs no heartbeat, an idle owner writes one in 60 s, and the claim's challenge follows the check.

**Fix** (f696f909). A `superseded` cluster also writes a challenge before the check, and waits for an answer. An original that runs at that time writes a heartbeat, which fails the claim.
Repeating the check on the coordinator was not tried, because a long check there leaves challenges unanswered.

**Cost.** Such a claim takes 15 s longer, unless it has `--accept-loss`.

**Test.** `refuse_claim_of_copy_whose_idle_original_stops_during_manifest_check` in `crates/node/tests/lifecycle/ownership/copies.rs` fails without the fix.
The tester's script showed the bug in two of two runs without the fix, and in none of three with it.

**What that fix missed.** Another independent tester (a model) ran the command as soon as the copy answered. In two of two runs, it exited with 0, and 11 or 12 objects were missing.
The ownership was not yet known then, so the first challenge was skipped. `refuse_claim_of_copy_that_has_just_started_beside_idle_original` covers that case now,
and `refuse_recovery_of_copy_whose_idle_original_stops_during_command` has replaced the test above.
