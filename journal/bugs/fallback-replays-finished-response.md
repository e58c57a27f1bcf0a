# A resumption replayed a finished response, and sent its tool output twice

**Found by** an independent tester (a model).

**How it showed.** The route named the response to a delayed copy of a request. While the transport checked that one, the chat's own response ended, and the SDK sent its tool's output.
The resumption then replayed the finished response, and the SDK sent the output again.

**Cause.** Since a3042f94, an ignored response continues the active one. Nothing checked that it was still active.

**Fix** (de056e13). The resumption registers as a reader of the active response, and ends with `isAbort` if another read has completed that.

**Cost.** As after any aborted resumption, the SDK sets `ready`, although its next request may have started.

**Test.** "an ignored response replays none that has ended during its check" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
