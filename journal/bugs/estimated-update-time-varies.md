# The `updated_at` of a stream from release 0.2 changed between reads

**Found by** an independent tester (a model).

**How it showed.** Two reads differed by up to 50 ms. Each outage also moved the time forward, even past that of a newer stream.

**Cause.** Such a row has only the time of its last append on the service clock. Each read converted it with the current distance between that clock and the wall clock.

**Fix.** The stored time is returned as it is. It is constant, and precedes every later update.

**Cost.** It is early by the pauses of the group's service clock before that append, instead of late by those after it. Saving the clocks' distance at the upgrade would be more accurate for recent streams,
but the time would then change once, at `finalize-upgrade`.

**Test.** `keep_update_time_of_earlier_release_constant_and_before_later_updates` in `crates/streams/tests/state_machine/metadata.rs`.
