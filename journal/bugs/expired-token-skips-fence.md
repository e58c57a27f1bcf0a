# A read skipped the fence of a producer whose token had expired

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node had authenticated an append whose body was delayed. A retry got `token_expired`, and a client with a read token read the stream. The continuation with a new token gave `one two two three `.

**Cause.** If the fence got 401 with both tokens, the read went on, on the wrong assumption that nobody could continue the stream.

**Fix** (6f376e9 in Rust, 4324d47 in TypeScript and Python). The read fails, unless a `HEAD` shows that the producer's incarnation is closed, deleted or replaced.

**Cost.** Until then, that process reads the stream only with a token that allows writing.

**Test.** `read_only_a_closed_stream_if_its_producer_cannot_be_settled` in `crates/client/tests/retries.rs`, "a read of an open stream fails if its fence gets status 401 from every sender" in `clients/typescript/test/incarnations.test.js` and
`test_fail_read_of_open_stream_if_every_fence_is_refused` in `clients/python/tests/test_incarnations.py` fail without the fix.
