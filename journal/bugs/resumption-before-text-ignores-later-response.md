# A resumption before the first text ignores the response to a loaded message

**Status: fixed.** A resumption during a read follows the later response when that read ends. The test is in `clients/typescript/test/ai-sdk/later-responses.js`. The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** A chat's response had no text yet. It loaded another device's next question and resumed, but showed only its own answer.

**Cause.** Since eeb72234, the lookup checks a response with the messages of the active read. Until that has found its chat, it knows only those of its request.

**Why it is open.** No fix was tried. Without that commit, [tool outputs were lost](ignored-response-disturbs-chat.md), which is worse.

**Test.** "a chat whose response has no text follows a loaded message" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
