# A transient read error on the followers dropped a delegated repair

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket lost objects of a leader with a new disk, and the followers' reads failed for 20 s. The streams still got 503 36 s later.

**Cause.** A follower forgets an object after a read error, and the leader delegated each object only once.

**Fix** (e6e3348, made for a restart of the followers). The leader repeats the delegation.

**Test.** `finish_delegated_repair_after_transient_read_errors` in `crates/node` passes. It was not run without the fix.
