# A resumption added a second answer after a retry

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A request got a proxy's 504, and `regenerate` succeeded. A resumption then added the first request's response, and ran its tool.

**Cause.** Unanswered requests that equal the last one were ignored, also if that had its own answer.

**Fix** (f3ccf6e). They count once the last request is answered.

**Cost.** After such a retry, the chat does not follow another device's regeneration of that message.

**Test.** "a resumption adds no second response after a repeated request" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
