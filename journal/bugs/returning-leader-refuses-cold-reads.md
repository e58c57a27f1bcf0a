# A returning node refuses cold reads of objects that were merged during its absence

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** One of three zones is cut off for longer than `tiering.gc_grace`, which the script shortens to 6 s. Meanwhile the others merge objects and delete the inputs. The cut heals, and
leaderships return about 2 s later. A paused zone had the same effect.

**Expected.** Reads succeed, because the store is healthy.

**Observed.** 18 to 427 reads get 503 `storage_unavailable`, for 0.4 to 2.4 s. The new leader logs "object is in the manifest but not in the object store" about objects that were
correctly deleted.

**Frequency.** 6 of 6 reconnections, in 2 of 2 runs. The control, with a grace of an hour: 0 of 3 reconnections.

**Cause.** A stored read takes its objects from the last *checkpoint*. The returning node has applied the merges from the log, but checkpoints only every 5 s. After a 404,
`classify_missing_object` (`crates/tiering/src/read/cold.rs`) asks the same checkpoint whether the object is current, finds it there, and refuses the read. It does not compare
the checkpoint with the applied state, or request a new one.

**Elsewhere.** `crates/tiering/src/read/archive.rs` judges a missing archive table in the same way, which would refuse appends too. Confirmations and one merge also reported deleted objects as missing.

**Fix** (80414c7c). After a 404, the shard compares the checkpoint's count of replacements with that of its applied state. If the checkpoint is behind, it requests a new one, and the request is planned again. That covers archive tables, listings and receipts. Confirmations and merges still report such an object as a candidate for repair.

**Cost.** Such a read waits for one checkpoint.

**Test.** `plan_again_for_a_missing_object_only_while_the_checkpoint_lacks_a_replacement` in `crates/replication/tests/scenarios/stored_requests.rs` fails without the fix. In the tester's script, no read failed after 3 reconnections.
