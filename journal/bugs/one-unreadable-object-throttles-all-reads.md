# One unreadable object in MinIO makes cold reads of intact streams fail on the whole node

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** One object loses its read quorum, for which MinIO answers 503 `SlowDownRead`. Twenty readers of its streams retry, and obey `Retry-After`.
Other clients read 50 intact cold streams per second.

**Expected.** Only the damaged streams fail.

**Observed.** 149-308 of 1,500 reads of intact streams fail, and their p90 rises from about 7 ms to 1.1-1.3 s. The store is healthy and nearly idle.
Three retrying readers caused 38 and 191 failures (one run each).

**Frequency.** 5 of 5: three on a real MinIO with `xl.meta` zeroed on two of four drives, and two through a proxy.
Control, in which the same object answers 500: 0 of 4, without any failed read.

**Cause.** `crates/tiering/src/monitored_store.rs` takes every 503 containing `SlowDown` for throttling, and keeps one throttle per method for the node.
Each refusal doubles the gap between all GETs (`throttle.rs`), and each damaged read makes six attempts (`read/cold.rs`). Successes for other keys are not counted. Intact reads then exceed the maximum wait of 1 s.

**Elsewhere (not tested).** Archive lookups share that throttle, so creations and appends may fail too. Likewise `SlowDownWrite` from one erasure set, and GCS's 429 for one object.

**Fix** (5e2456f2). Only an object's first refusal slows down other requests, and further ones [only its own](../store-errors.md#slowing-down). `SlowDownRead` and `SlowDownWrite` no longer count as throttling.

**Cost.** A store with a real limit can refuse up to eight more requests a second for each method. More than eight objects that always get a plain `SlowDown` or 429 still slow down all.

**Test.** `delay_no_other_object_for_one_that_is_always_refused` in `crates/tiering/src/throttle.rs` and `distinguish_throttling_from_a_lost_quorum` in `monitored_store.rs` fail without the fix. In the tester's script, 0 of 1,500 reads failed.

**Tried for more than eight objects.** Up to 1,024 refused objects had throttles of their own, and one that never succeeded while others did no longer slowed down all. With 30 such objects in three quarters of 200 requests a second, intact ones were
still delayed after a minute. Presumably the first refusals fill the shared queue, so that an object's throttle expires between its turns. Remembering refusals for longer would also exempt the objects of a store with a very low limit.
The change was withdrawn. `delay_no_other_object_for_many_that_are_always_refused` is expected to fail.
