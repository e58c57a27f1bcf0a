# An idle leader did not notice its hung disk

**Found by** an independent tester (a model).

**How it showed.** Reads got 503 after 20 s each, for 25-50 s, until some periodic write stalled.

**Cause.** Only WAL syncs and row loads were timed. A stored read can also wait for the object store, so its duration proves nothing.

**Fix** (bb8bd86). While stored reads are pending, a shard submits at least one WAL batch a second, if necessary an empty one.

**Cost.** Up to one fsync a second for each worker that only reads.

**Tests.** `transfer_leadership_when_stored_read_hangs_with_the_disk_of_an_idle_leader` in `crates/replication/tests/scenarios/leadership.rs` fails
without it.
