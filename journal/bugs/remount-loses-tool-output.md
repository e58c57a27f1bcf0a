# Returning to a chat lost a client tool's output

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** A component with `useChat` was unmounted and mounted again during a response. The call returned without its output, `onToolCall` did not run, and the next message failed.

**Cause.** Each mount has a new chat object. The transport remembered the delivery of the call, but looked for its output only in the resuming chat.

**Fix** (8ef58dd0). The unmount stops the old chat. The transport then keeps its tool parts, and waits for a running `onToolCall`, whose output it passes to the new chat.
Calling `onToolCall` again would have repeated the tool's side effect.

**Fix** (6c754ca9). A second tester showed three more cases. `getMessages` hid the old chat, and in React returned the last render's messages, which lost an output even without a remount.
The transport now always looks for the chat object, and uses the option only if it finds none. It also keeps the outputs of a read that a resumption had replaced before the unmount.

**Cost.** It depends on the SDK's private `jobExecutor`. `getMessages` no longer avoids the brief wrapper of `setStatus`.

**Still open.** The new chat lacks an output that follows the unmount if `onToolCall` has not awaited its tool. The SDK has no event for it, and `sendAutomaticallyWhen` sends it from the old chat,
so a copy would [repeat the next steps](unmounted-chat-repeats-steps.md). An output is also lost if the chat is unmounted when the response ends, or stopped again before the tool does, because no resumption follows.

**Tests.** The first six in `clients/typescript/test/ai-sdk-remounts.test.js` fail without the fixes, and the testers' scripts for those cases pass.
"a remounted chat receives the output of a tool that is not awaited" is expected to fail.
