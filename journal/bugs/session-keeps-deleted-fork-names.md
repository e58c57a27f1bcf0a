# The names of a deleted fork and its source were never erased

**Found by** two independent testers (models), on real processes, without a fault.

**How it showed.** Twice the erasure deadline after a fork and its source were deleted or purged, both names were still in the row tables of all three nodes.

**Cause.** The router's session saved the deletion's outcome, whose release of the pin has both names. Only that router's next write to the group, or a new session in the same bucket, dropped it.

**Fix** (79b54e7). The session saves a plain deletion. No other outcome has a name. Both testers' scripts pass.

**Cost.** If the first reply is lost, the retry does not release the pin itself, so the source's name is freed a little later, by the group's release queue.
A name that an earlier version saved stays until its session is evicted.

**Test.** `keep_no_names_in_the_session_that_deletes_a_fork` in `crates/streams` fails without the fix.
