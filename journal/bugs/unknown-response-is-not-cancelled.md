# `cancelResponse` misses a response that another device has started since the last request

**Status: specified** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b): a call closes the chat's own response, and the next call the other one. The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** A chat resumed and got 204. Another device then sent a message. The first chat's `cancelResponse` resolved, and the response continued.

**Cause.** A transport asked the route only before its first request, or after a failed one.

**Fix** (e7009501, 40d9e267). It also asks unless the call finds its last known response unfinished and leaves it `cancelled`. The answer to its own later send is recognized by name.

**Cost.** One request to the route when the known response has ended. The call rejects if that fails.

**Still open.** If the chat's own response is still open, or was cancelled elsewhere while the chat was not reading, the call ends with it, and only a second call closes a later one.
A lookup in every call was tried, and [cancelled the answer to a later message](cancellation-closes-other-devices-next-response.md). The route's answer does not tell which of the two it names.

**Tests.** "cancelResponse closes another device's later response" and "cancelResponse closes a response that follows its own" in `clients/typescript/test/ai-sdk-races.test.js` fail without the fix.
The case `keepsStreamsOpen = true` of the second is expected to fail.
