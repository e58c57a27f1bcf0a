# With two copies of `ai`, a resumption loses an output or repeats a step

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). With two copies, a resumption needs `extendChat`, and otherwise fails. The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** With `ai` 7.1.25, and 7.1.30 under `@ai-sdk/react`, `getMessages` returned the `messages` of `useChat`. After a resumption during an awaited tool, its call stayed `input-available`, and the chat became `ready`.
On a busy processor, 14 of 80 chats with random resumptions sent a step twice. Neither shows with one copy of `ai`, and both show at 4fdf08b2.

**Cause.** Without a chat object, the transport has only the messages of the last render. If these lack an output, the replay discards it.
If they lack the sent message, the resumption does not replace the read of the send, and both reads send the next step.

**Fix.** None has been tried.

**Test.** "a resumption keeps an output that is not rendered yet" and "a resumption replaces a send that is not rendered yet" in `clients/typescript/test/ai-sdk-races.test.js` are expected to fail.
