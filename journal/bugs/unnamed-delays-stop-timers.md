# Delayed requests without names stop other streams' timers

**Found by** a developer (a model), as the cost of [a fix](refusals-fire-timers.md). Waits are fixed. Some refusals are **open**.

**How it showed.** While batches waited for a node's upload memory, or were refused before their body was read, the TTLs, retention and writer timeouts of all groups with
a short timer paused. So did those of a group for which a worker had too many names to report.

**Cause.** The leader cannot know which streams are in use, and a late timer is better than a deleted stream.

**Fix.** From cluster version 9 on, a paused batch is an [unnamed wait](../delay-watermarks.md#unnamed-waits), which makes timers late by its duration (8f57d667). A batch or a shared read that is refused at its head
first gets 300 ms for a body of up to 64 KiB, and then holds only the streams that it names (bda6f70b).

**Open.** Timers still pause while a larger, later or unverified body is refused, or a worker has over 64 KiB of delayed or refused names. A client can retry without end, so such a refusal is no bounded wait.
Left to try: parse a large body while discarding it, and report hashes instead of names, which the leader would match against its due timers.

**Tests.** `fire_timer_while_batches_of_unknown_streams_wait` in `crates/replication`, and `report_lookups_batches_and_shared_reads_that_are_refused_at_the_connection_limit` in `crates/gateway`.
`fire_timer_while_batches_of_unknown_streams_are_refused` is expected to fail.
