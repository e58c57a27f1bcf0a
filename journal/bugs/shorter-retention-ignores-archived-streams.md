# A shorter retention left archived streams readable for hours

**Found by** an independent tester (a model), on real processes.

**How it showed.** 110 s after all nodes had `streams.retention=20s`, all 24 archived streams still returned their bytes. All 24 local ones were gone.

**Cause.** Only the archiver's pass looked for due archived streams. Passes are 5.25 hours apart by default, and neither a new leader nor a new retention started one.

**Fix** (f07b3f41). The leader compares the archive's `due_times` with the current limits every 20 s. See [the design](../expiry-follows-state.md).

**Cost.** After such a change, all groups read their tables at once, within `tiering.compaction_rate`.

**Test.** The simulator's scenario `archive-shorter-retention` fails without the fix.
