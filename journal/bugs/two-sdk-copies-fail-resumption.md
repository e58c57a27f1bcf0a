# With two copies of `ai`, every resumption under `@ai-sdk/react` 3 failed

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). With two copies, a resumption needs `extendChat`, and otherwise fails. The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** `npm install ai@6 @ai-sdk/react@3` installed two versions of `ai`. A reload during a text response ended with "A resumption would repeat parts of the message", also with `getMessages`.

**Cause.** That `useChat` wraps the transport without `resumeStreamIsReplay`. The transport then had to empty the message itself, for which it needed the chat object.

**Fix** (6d8fb521). Where it would have failed, it sends a `start` chunk whose ID differs only while the SDK compares it, so the SDK empties the message.
Assuming an empty message would have repeated the text of one with a partial tool call.

**Cost.** It depends on the order in which the SDK reads that field, which is the same in 6.0.304, 6.0.357, 7.0.138 and 7.1.25. If the SDK reads it less often, the error remains.

**Test.** "a resumption that cannot find the chat repeats no text" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix. The tester's script passes.

**Still open.** With two copies and without `getMessages`, a new transport knows none of the chat's messages, and shows a response to an earlier one. Under `@ai-sdk/react` 3, the error had hidden that.
Refusing it would again fail every resumption. "a resumption that cannot find the chat ignores an earlier response" is expected to fail.
