# On a slow link, one node's crash ended `tailwater read` without output

**Found by** an independent tester (a model), with real processes.

**How it showed.** The command read 12 MB at 1 Mbit/s. After 75 s its node was killed, and it exited at once with no byte printed, although two nodes were healthy.

**Cause.** The download delayed the client's own probes, so it cancelled its first attempts, which started the retry timeout. The next attempt used that timeout up while it made progress.
The page had up to 16 MiB, and was discarded. TypeScript and Python counted their retry timeout from the start of the call, so a long download or a suspended process got no retry either.

**Fix.** In Rust, arriving body bytes postpone a probe and its timeout, and the time of a download does not count toward the retry timeout. A reader starts with pages of 1 MiB, and multiplies
or divides that size by four, between 16 KiB and 16 MiB, if a page takes under 2 s or over 10 s. TypeScript and Python count from the first failure, as Rust does.

**Cost.** A long read takes two more requests. A failing call in TypeScript or Python can last one attempt longer.

**Tests.** `request_a_smaller_page_after_a_failure` and `retry_after_a_download_that_outlasts_the_retry_timeout` in `crates/client`, `a failure after a long attempt is retried` in
`retries.test.js`, and `test_start_retry_timeout_at_first_failure`. The rule for probes has no test of its own.
