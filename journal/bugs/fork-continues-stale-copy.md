# A fork after an interrupted one lacked acknowledged bytes, and had trimmed ones

**Found by** an independent tester (a model).

**How it showed.** Three testers interrupted a fork without an offset, appended to the source, trimmed it, and forked again. The answer was 201 with the
range of the first request.

**Cause.** A request joined a hidden copy whatever its range. That comparison was written to confirm a visible fork.

**Fix** (7a39ffa). The last step, `Publish`, carries the request's range. It extends a shorter copy, and trims the fork in the entry that makes it
visible. Changing `Begin` was rejected, because the logs of earlier releases must apply as they did. Discarding the copy would let two requests abort
each other for ever.

**Cost.** One more log entry type, and a copy of the first step in a fork's last entry.

**Tests.** `inherit_current_range_when_continuing_interrupted_copy` in `crates/cli` and
`extend_and_trim_joined_copy_to_the_range_of_the_publishing_request` in `crates/streams` fail without it.
