# One inverted bit in a logged entry outvoted the right replica

**Found by** an independent tester (a model), on real processes. Release 0.3 has the bug too.

**How it showed.** A leader had an append in its WAL while both followers restarted. A bit of the entry was inverted in the leader's log in memory. The followers returned and received
the wrong byte, and the append got 200. The leader applied the right byte from its proposal, was declared diverged, and was rebuilt from the followers. The wrong byte was uploaded (4 of 4 runs).
If the bit changed in the proposal instead, the leader returned the wrong byte until the next comparison of states.

**Cause.** An entry had no checksum between its encoding and its apply. Each message, each follower's WAL and each checkpoint computed a new CRC from the log in memory, so one
machine's fault reached a majority.

**Fix** (2fda235d, 301a5784). A command has [a CRC32C in memory](../data-checksums.md#log-entries), from its encoding or decoding. It is verified before a catch-up sends it, before apply, and when a
checkpoint saves it unapplied. A mismatch fails the next checkpoint, which starts at once, and the node restarts and replays its WAL. No format changes.

**Cost.** One more encoding on the leader, and two CRCs on each replica, for each entry. The main job was not timed with it. Bytes that have already spread cannot be recognized.

**Tests.** `resend_no_entry_that_has_changed`, `apply_no_entry_that_has_changed`, `apply_no_proposal_that_has_changed` and `save_no_unapplied_entry_that_has_changed`.

The tester's script passed in four runs of its three forms, each with a restart of the leader. No test in CI covers that restart on real processes.
