**Status: fixed.**

# A failed AI SDK response was closed as `completed`

**Found by** an independent tester (a model).

**How it showed.** A refused request, an error part or a timeout of `streamText` closed the stream as `completed`, so a feed's consumer announced an answer that did not exist.

**Cause.** `toUIMessageStream` reports those in chunks and then ends normally, and `pipeFrom` chose `failed` only if its source threw.
A second fault showed in the SDK's source: it calls `onAbort` only if the model fails with an `AbortError`, and `producer.signal` had the producer's own error.
`pipeFrom` also cancelled the source at its next chunk, which could precede the `abort` chunk.

**Fix.** The claimed producer and `includeContinuedMessage` take the [reason](../../docs/ai-sdk.md#close-reasons) from the chunks. The claimed producer's signal has an `AbortError`,
and after a failure its `pipeFrom` reads the source to its end, for up to 5 s. A timeout can be told from another abort only by its reason's text.

**Tests.** `test/ai-sdk/endings.js` has 14 endings with four ways of writing each, on four SDK versions.
