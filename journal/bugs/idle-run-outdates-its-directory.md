# An idle node took its own directory for outdated

**Found by** a model that read the publisher of positions. It was shown on in-memory nodes.

**How it showed.** A drained node crashed, was idle for a minute, and restarted. `cluster trust-disk` answered that it lacked a published position.

**Cause.** The position named the current run. The directory records a run only through its WAL frames, and this one had written none.

**Fix** (e319e53). Until a run writes a frame, its position is the one that it recovered.

**Test.** `accept_own_position_of_idle_run` fails without the fix.
