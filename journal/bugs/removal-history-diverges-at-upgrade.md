# A longer history of removals changed the effect of stored entries

**Found by** an independent tester (a model), on real processes, in [0ab74f8](creation-of-unique-name-fails.md).

**How it showed.** After an upgrade from 9b430bf, a creation that had got 412 was applied. Stream IDs shifted, and an acknowledged append with a condition vanished. de4f570 has no such history.

**Cause.** The capacity is a rule of the state machine, and changed without a mark in the log. I had accepted that because 9b430bf is not a release. The two also had the same peer protocol version.

**Fix** (251626d). Creation tokens have a new variant in the log, whose first entry pads the group's history to its capacity. The peer protocol has version 4. The tester's script passes.

**Cost.** A group's first token still has the short history.

**Test.** `keep_history_short_for_stored_entries` in `crates/streams/src/removals.rs` checks both capacities and the stored encoding. It cannot be compiled without the fix; the script failed there.
