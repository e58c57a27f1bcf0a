# One corrupt response made `cluster restore` refuse an intact bucket

**Found by** an independent tester (a model), once.

**How it showed.** The command got 400, because a heartbeat "is damaged".

**Cause.** The choice of the source read each heartbeat and the catalog only once.

**Fix** (73b54cf). It reads a heartbeat up to five times, and the catalog up to four.

**Cost.** A damaged heartbeat is reported after 2 s.

**Test.** `choose_source_despite_corrupt_responses` in `crates/node/tests/lifecycle/restore.rs` fails without the fix.
