# Delayed requests without names stop other streams' timers

**Found by** a developer (a model), as the cost of [a fix](refusals-fire-timers.md). **Open.**

**How it shows.** While batches wait for a node's upload memory, or are refused before their body is read, the TTLs, retention and writer timeouts of all groups with
a short timer pause. So do those of a group for which a worker has too many names to report.

**Cause.** The leader cannot know which streams are in use, and a late timer is better than a deleted stream.

**Left to try.** Read and discard the body of a refused batch, to learn its names. Refuse a batch in that way instead of letting it wait. The clock would still have to stop
while such a body arrives, and for a worker with too many names.

**Test.** `fire_timer_while_batches_of_unknown_streams_wait` in `crates/replication/tests/scenarios/timers.rs` is expected to fail.
