# A resumption showed a response whose route's answer was lost as the answer to a later message

**Found by** an independent tester (a model), on real processes, as the remainder of [c56c26c](resumption-shows-stopped-response.md).

**How it showed.** The first request started a response, but its answer was a 502. The second request was refused. A resumption showed the first response after the second message.

**Cause.** The transport never learned that stream's name, so it could not tell it from the response to the last message.

**Fix** (8fe2591). `includeContinuedMessage` stores the ID of the request's last message in the response's first chunk. A resumption ends before that chunk if the chat has a
later user message, also after a reload. The transport also remembers its unanswered requests, which covers an edited message and routes without that function.
The ID is a field of the existing continuation chunk, which by reading the transport of de4f570 passes to no application.

**Cost.** One more chunk in each response. An ignored response is opened, and `onFinish` gets `isAbort`. Without `includeContinuedMessage`, a lost answer is not
recovered after an earlier failed request for another message. Such a route's response also carries nothing by which a transport could place one that it has not requested,
as after a reload.

**Tests.** Twelve cases in `clients/typescript/test/ai-sdk-races.test.js`, from "a resumption ignores a response whose name was lost" on, and "a resumption shows no earlier message's
response" in `examples/chat/test/ai-sdk.test.js`, in Chromium and Firefox, fail without the fix. The tester's script passes with AI SDK 6 and 7.
