# An ignored resumption sends another device's tool output again

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** The first read of a resumption was slow. The application meanwhile loaded another device's later messages, which ended with a tool's output, and the chat sent that step again.

**Cause.** Since eeb72234, an ignored read completes if the last message has any new state of a call, so that the SDK [sends the chat's own output](ignored-response-disturbs-chat.md).

**Why it is open.** It was found after the last change of the code. The read could complete only if the last message has kept its ID.

**Test.** "an ignored response sends no output of a loaded message" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
