# A producer's closure returned an earlier append's offset as the final one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restarted job reused its producer identity and closed its stream. Three clients returned offset 4 for a stream that ended at 14.

**Cause.** The closure had the tuple of the first append. The duplicate's answer combined that append's offset with the stream's current closure.

**Fix** (88bca0c, 33b8374). A closing request that duplicates an append before the tail gets 409 `stream_closed`; the official client would ignore a missing header. On an open
stream the protocol requires 204, which the Rust client now reports as `epoch_in_use`.

**Cost.** None measured.

**Tests.** `answer_closing_request_with_the_final_offset` in `crates/cli/tests/cluster/incarnations.rs` fails against de4f570, and
`refuse_a_closure_that_duplicates_an_append_of_a_reused_epoch` in `late_attempts.rs` without the client's check. The tester's script passes.
