# A waiting reader and a resumed chat gave up after an outage of 60 s

**Found by** an independent tester (a model), with real processes.

**How it showed.** The client was offline for 65 s. A reader with `waitForCreation` threw `RetryTimeoutError`, and a resumed chat stayed at its stored text.

**Cause.** Only the reader's own request knew that it had connected. The polls for the creation, and each further reader of a chat, started with the ordinary timeout.

**Fix.** A reader has one retry timeout, which the first answer of a node removes, also a 404 that it waits on. All reads of an AI SDK response have none, which replaces the separate
retry loop of its check for a cancellation. Python's `wait_for_creation` follows the same rule. Rust and the command line end every call at their retry timeout, as they document.

**Cost.** A chat whose page can never reach the nodes, as with a wrong `http.cors_origins`, stays `submitted` instead of failing after 60 s. `connectionState` is then `reconnecting`.

**Tests.** `outlasts outages` and `outlasts an outage before each of its reads` in `retries.test.js`, `test_wait_for_creation_across_outage`, and the reader scenario of `tests/producers`.
