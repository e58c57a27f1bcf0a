# A replaced read made a chat ready during its next request

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A resumption had replaced the read of a send. The chat was `ready` while it sent a tool's output, so that a regeneration gave two answers.

**Cause.** The replaced read ended just after the resumption, and the SDK sets `ready` at every end.

**Fix** (0c68d5c). It ends first. The resumption waits for 1,000 microtasks, because during a timer a tool's output could start a second request.

**Cost.** None known.

**Test.** "a replaced read does not make the chat ready during the next request" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
