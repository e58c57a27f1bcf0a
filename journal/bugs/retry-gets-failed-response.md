**Status: open** for a crash of the route, and otherwise fixed.

# With `claimResponse`, the retry of a step got its failed response

**Found by** an independent tester (a model), with the AI SDK's `streamText` and a mock model.

**How it showed.** Every retry replayed a response that had ended with `finishReason: "error"`, or that had data chunks after its `error` chunk. If the route threw after its claim,
a retry waited for the writer timeout, and without that option forever.

**Cause.** The function looked only for an `error` or `abort` among the last four chunks. A refused claim of the epoch also renewed the writer timeout.

**Fix.** It reads the whole response, and also counts that finish reason, and an end without content, as failures. The claim is now an [append](cleared-attributes-mix-answers.md), whose
refusal renews nothing. The writer timeout defaults to 60 s. The manual's route converts the messages, which can throw, before it claims.

**Cost.** A repeated request downloads the response so far. After a crash of the route, a retry still waits for the writer timeout. Until then the route may only be slow, and an earlier
takeover could run an approved tool twice.

That retry then shows the failure, and the next one runs the step. It could instead wait inside `claimResponse` until the claimant writes or fails. That was not built: it would hold a
`POST` for 60 s, which is a common limit of proxies and serverless routes, and would cover only a crash before the first chunk.

**Tests.** `a step runs again after a failure, a cancellation or an error` and `a claim has a writer timeout by default` in `claims.test.js`. The test of a crash is marked `todo`.
