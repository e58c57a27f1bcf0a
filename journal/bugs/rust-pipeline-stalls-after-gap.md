# A Rust producer stayed 64 appends behind after one pause, and repeated outdated errors

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a node's pause of 3 s, `submit_bytes` stored nothing until 64 appends were pending, and the writer timeout closed the stream. After an outage,
`retry_append` failed 19 times on a healthy cluster.

**Cause.** A background append ended with its first error, such as a sequence gap. Only a flush or a full queue looked at the result, and then returned it however old it was.

**Fix** (33b8374). An append that is refused before its predecessor is stored waits for the next acknowledgement, and is sent again. A failure from before the call is retried
instead of returned, and a new failure ends all background tasks.

**Cost.** `submit_bytes` also waits while it resends a failed append.

**Tests.** `resend_an_append_after_a_gap_without_a_flush` and `resend_every_submitted_append_in_one_retry` in `crates/client/tests/retries.rs` fail without the fix. Both of the tester's scripts pass.
