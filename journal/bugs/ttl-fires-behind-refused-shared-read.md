# A stream expired while its reader's `POST /v1/read` was refused

**Found by** an independent tester (a model), on real processes at cfbf1cb4, in 3 of 3 runs.

**How it showed.** Three nodes were at their limit of connections or live reads for 25 s. Two streams with a TTL of 15 s expired under shared reads, which browsers use by default. One under a `GET` did not.

**Cause.** Such a request is refused at its head, which names no stream.

**Fix** (8f57d667, bda6f70b). A refusal at the head reports the names in [a small body](unnamed-delays-stop-timers.md), or else all streams of its token. The tester's script fired no timer at 8f57d667, in one run.

**Cost.** The refusal waits up to 300 ms for the body.

**Test.** `report_lookups_batches_and_shared_reads_that_are_refused_at_the_connection_limit` in `crates/gateway/tests/http/limits.rs`.
