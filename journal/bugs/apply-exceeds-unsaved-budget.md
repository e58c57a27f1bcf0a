# A replica that catches up exceeds its budget for unsaved changes

**Found by** the simulator: seed 609 of `archive-restore`, just before b5b00d4f.

**Cause.** A shard compared its unsaved changes with their limit only after a flush, which applies up to 4,096 entries.

**Fix** (ec0085ce). Apply compares them before each entry, or each batch of replayed appends. The limit is computed once for each group and flush.

**Test.** In `pause_apply_within_a_flush_and_resume_it_after_a_checkpoint` in `crates/replication`, a follower with a budget of 64 KiB held 569 KB without the fix.

**A similar failure was the check's mistake.** In swarm seeds 10000312 and 10009427 at c6ba2d10, one batch of feed events was several times larger than the budget of the log, which must accept an entry
of any size. Since c1c9af16 and f81d9ac3, the check's limit allows for one such batch.
