# `cancelResponse` of a new transport did nothing

**Found by** an independent tester (a model), from the code.

**How it showed.** Before a transport's first send or resumption, `cancelResponse` resolved, and the chat's active response continued.

**Cause.** It asked the route for the active response only after an unanswered or failed request.

**Fix** (a41ddc69). It also asks before the first request. That lookup changes no state of the chat, because an application may send its first message without awaiting the cancellation.

**Cost.** One request to the route. If that fails, or the application has no such route, the call now rejects.

**Tests.** "cancelResponse of a new transport closes the chat's active response" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix. The test after it checks
that a later message keeps its response.
