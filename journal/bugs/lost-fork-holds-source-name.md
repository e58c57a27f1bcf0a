# A fork that a recovery has lost held its source's name

**Found by** an independent tester (a model), on real processes with one replica.

**How it showed.** After the loss of one of two nodes and `cluster recover`, 12 forks and their sources were deleted. Three sources still answered 410 after 90 s, and their `PUT` got 409.
`DELETE ?purge=true` freed them.

**Cause.** The source's group keeps the fork's pin. Only the fork's group queues its release, and that group no longer knows the fork.

| Option | Verdict |
|---|---|
| After a recovery, each group checks all its pins | Not built. A pin does not name its source, so it needs a scan of all streams, and a record that the scan has ended |
| A soft-deleted stream's timer repeats the check | A log entry for each such stream and period, in clusters that were never recovered too |
| A creation that is refused checks the forks | Chosen |

**Fix** (f443aac2). After a 409 `held_by_forks`, the gateway looks up the first fork, through soft-deleted ones, and releases each pin whose fork does not exist. If that frees the name, it repeats the creation.
A fork's row precedes its pin, and no stream ID is used twice, so such a pin is never needed again.

**Cost.** That 409 takes at least three more queries, and up to 2 s if the fork's group is unavailable.

**What stays open.** Until a `PUT` or a purge, the deleted source answers 410 instead of 404, and keeps its row.

**Tests.** `create_name_that_only_lost_forks_hold` in `crates/gateway/tests/http/writes.rs` fails without the fix. `free_source_whose_fork_a_recovery_has_lost` in `crates/node` sends no `PUT`, and is expected to fail.
