# A failed resumption sent a tool's output twice

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** The resume route answered 502 while a client tool ran. The chat sent two requests, and the next tool ran twice.

**Cause.** The SDK took the chat for idle after the error, although the read of the send continued.

**Fix** (f3ccf6e, a1156a3). A failed lookup continues the send's response.

**Cost.** That lookup's error is not reported.

**Test.** "a failed lookup continues the read of a send" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
