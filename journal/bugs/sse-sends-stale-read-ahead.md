# SSE sent earlier bytes under later offsets

**Found by** an independent tester (a model).

**How it showed.** A reader that was a few MiB behind received 20 MB, of which 2-3.9 MB were wrong. If the wrong bytes passed the tail, the node
aborted. No fault was needed.

**Cause.** The reader took a chunk from the router's window, and then resumed its read-ahead at the old position.

**Fix** (9b2e911). Every page carries its offset, which is compared with the reader's position. A chunk from the window drops the read-ahead. A page
that differs from its request fails the response instead of an assertion.

**Tests.** `continue_after_chunk_of_another_reader_while_reading_ahead` (text, base64 and JSON) and
`end_response_at_page_that_differs_from_the_requested_one` in `crates/gateway/tests/http/positions.rs` fail without it.
