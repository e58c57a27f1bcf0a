# An ignored resumption sends another device's tool output again

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** The first read of a resumption was slow. The application meanwhile loaded another device's later messages, which ended with a tool's output, and the chat sent that step again.

**Cause.** Since eeb72234, an ignored read completed if the last message had any new state of a call, so that the SDK [sends the chat's own output](ignored-response-disturbs-chat.md).

**Fix** (d997dc55). It completes only if the last message has kept its ID.

**Cost.** The chat's own output for a message that was loaded during that read is not sent automatically.

**Still open.** A loaded output in the same message looks exactly like the chat's own.

**Test.** "an ignored response sends no output of a loaded message" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix, and its case `isSameMessage = true` is expected to fail. The tester's script passes.
