# `inspect` reported uploaded bytes as not uploaded

**Found by** an independent tester (a model), by reading, and reproduced on the state machine.

**How it showed.** After a stream's first append in its 17th segment, its cold range was `0..0` instead of `0..16` until the next checkpoint.

**Cause.** That append moves 16 extents from the stream's row to a page. The query took the row from memory, but pages only from the checkpoint.

**Fix** (19c7717). It also reads the stream's unsaved and captured pages.

**Cost.** An unfinished checkpoint keeps a copy of its new extent pages. Inspecting a stream that has pages scans its group's unsaved writes.

**Test.** `inspect_ranges_in_every_checkpoint_phase_of_an_extent_page` in `crates/streams/tests/state_machine/scenarios.rs` fails without the fix.
