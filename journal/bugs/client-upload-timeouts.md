# Python gave a large value one attempt, and TypeScript timed out slow uploads

**Found by** an independent tester (a model) in Python, and by trying that tester's Rust find in TypeScript.

**How it showed.** With one paused node, a Python append of 7.5 MiB failed after 62 s without trying another endpoint. TypeScript, like the Rust
client, could never complete an upload that took longer than `idleTimeoutMs`.

**Cause.** Python counted the time allowed for the upload against `retry_timeout`. TypeScript capped that time with the idle timeout.

**Fix** (7986d0c). Python adds the upload's time to the retry timeout. TypeScript adds it to the idle timeout, and doubles it after each of three
timeouts.

**Cost.** A large append fails later in an outage.

**Tests.** `test_retry_after_upload_time_exceeds_retry_timeout` in `clients/python/tests/test_client.py` and "a retry allows an upload more time than
idleTimeoutMs" in `clients/typescript/test/producer.test.js` fail without it.
