# A fork after an interrupted one lacked acknowledged bytes, and had trimmed ones

**Found by** an independent tester (a model).

**How it showed.** Three testers interrupted a fork without an offset, appended to the source, trimmed it, and forked again. The answer was 201 with the
range of the first request.

**Cause.** A request joined a hidden copy whatever its range. That comparison was written to confirm a visible fork.

**Fix** (7a39ffa). The last step, `Publish`, carries the request's range. It extends a shorter copy, and trims the fork in the entry that makes it
visible. Changing `Begin` was rejected, because the logs of earlier releases must apply as they did. Discarding the copy would let two requests abort
each other for ever.

That first version sent `Publish` only after the copy. The request of a command that had been interrupted was still running and published first, in 5 of
5 runs. Since d1c0419, a request that joins a copy sends `Publish` at once, which extends and trims the hidden fork for all requests. A request that arrives
after another has published gets 200 for that fork, like any repeated `PUT`.

That trim stopped at the copy's tail, a page boundary. Another independent tester (a model) got a JSON fork that started inside a message. Since fca14c7, a copy
that ends before the source's start is discarded, which `discard_joined_copy_that_ends_before_the_start_of_its_source` tests.

**Cost.** One more log entry type, and a copy of the first step in a fork's last entry.

**Tests.** `inherit_current_range_when_continuing_interrupted_copy` in `crates/cli` and
`extend_and_trim_joined_copy_to_the_range_of_the_later_request` in `crates/streams`, and
`announce_range_before_copying_when_another_request_has_begun` in `crates/router`, fail without it.
