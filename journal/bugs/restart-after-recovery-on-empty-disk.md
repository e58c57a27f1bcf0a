# A restart right after a recovery on an empty disk needs a second recovery (open)

**Found by** an independent tester (a model), on real processes. de4f570 has it too.

**How it shows.** The survivor has an empty disk, and restarts as soon as `cluster recover` has succeeded. Its groups stay unavailable. After a wait of 20 s they serve.

**Cause.** `has_remaining_evidence` requires `was_outdated`, which the check of an empty disk never sets, although the bucket has the lost disk's position.

**Not fixed.** No fix was attempted, and it has no expected-failure test yet.
