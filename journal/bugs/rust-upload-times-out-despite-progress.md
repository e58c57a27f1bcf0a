# The Rust client timed out an upload that was progressing

**Found by** an independent tester (a model), on real processes.

**How it showed.** At 256 kbit/s, `tailwater append` of 1.5 MB failed after three attempts of 30 s.

**Cause.** `attempt_timeout` covered the whole upload, although it is documented as time without progress.

**Fix** (612bcf1). The body is handed over in frames of 8 KiB, each of which restarts the timeout. On Linux, `TCP_NOTSENT_LOWAT` keeps the kernel from taking the whole body at once.
A timeout in proportion to the body was rejected, because it would delay the detection of a silent node.

**Cost.** More write calls for a large append; not measured. About 200 KiB at the end of an upload still have to leave within one timeout.

**Test.** `continue_a_progressing_upload_beyond_the_attempt_timeout` in `crates/client/tests/connections.rs` fails without the fix. The tester's script stores all bytes.
