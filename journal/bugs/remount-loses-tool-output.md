# Returning to a chat lost a client tool's output

**Status: partly fixed.**

**Found by** an independent tester (a model).

**How it showed.** A component with `useChat` was unmounted and mounted again during a response. The call returned without its output, `onToolCall` did not run, and the next message failed.

**Cause.** Each mount has a new chat object. The transport remembered the delivery of the call, but looked for its output only in the resuming chat.

**Fix** (8ef58dd0). The unmount stops the old chat. The transport then keeps its tool parts, and waits for a running `onToolCall`, whose output it passes to the new chat.
Calling `onToolCall` again would have repeated the tool's side effect.

**Cost.** It depends on the SDK's private `jobExecutor`.

**Still open.** The new chat lacks an output that follows the unmount if `onToolCall` has not awaited its tool, or if the transport has `getMessages`, which hides the old chat.
The SDK has no event for an output. In the first case, `sendAutomaticallyWhen` still sends it from the old chat.

**Test.** The first four tests in `clients/typescript/test/ai-sdk-remounts.test.js` fail without the fix. The fifth is expected to fail. The tester's script passes.
