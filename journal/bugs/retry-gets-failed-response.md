**Status: open** for a crash of the route, where one attempt has failed and [no complete fix exists](#a-crash-of-the-route). Otherwise it is fixed.

# With `claimResponse`, the retry of a step got its failed response

**Found by** an independent tester (a model), with the AI SDK's `streamText` and a mock model.

**How it showed.** Every retry replayed a response that had ended with `finishReason: "error"`, or that had data chunks after its `error` chunk. If the route threw after its claim,
a retry waited for the writer timeout, and without that option forever.

**Cause.** The function looked only for an `error` or `abort` among the last four chunks. A refused claim of the epoch also renewed the writer timeout.

**Fix.** It reads the whole response, and also counts that finish reason, and an end without content, as failures. The claim is now an [append](cleared-attributes-mix-answers.md), whose
refusal renews nothing. The writer timeout defaults to 60 s. The manual's route converts the messages, which can throw, before it claims.

**Cost.** A repeated request downloads the response so far.

**Tests.** `a step runs again after a failure, a cancellation or an error` and `a claim has a writer timeout by default` in `claims.test.js`. The test of a crash is marked `todo`.

## A crash of the route

A retry joins the dead route's response, and shows its failure at the writer timeout. The next retry runs the step.

**No retry can run the step earlier.** Until that timeout, a dead route and one that is running an approved tool leave the same stream: a claim, and no further chunk. A retry that took over the
first would run the second's tool twice, and closing the stream cannot undo a tool that has started. The `todo` test and `a running response stays claimed without its attributes before its first chunk` expect
opposite results from such a stream.

**Waiting for the timeout inside `claimResponse` failed.** The attempt followed the claimed stream until its first content or its closure, and then took the next name.

- Each duplicate `POST` was held while the claimant had no content, as during a slow tool. Its page then has no stream name to read or cancel, and 60 s is a common limit of proxies and serverless routes.
- A caller that awaits several claims before it writes never continued. The first two tests of `claims.test.js` each failed after two writer timeouts, or 121 s, as the waiting requests took over in turn.
- It does not cover a crash after the first content, because the retry's page has then shown a part of the dead response.

It was not kept. A shorter `writerTimeoutSeconds` shortens the wait.
