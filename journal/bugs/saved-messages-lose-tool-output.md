# Loading the saved messages before a resumption lost a client tool's output

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** During a response, a page called `setMessages` with messages that lacked the unfinished one, and resumed. The call returned without its output, and no answer followed.

**Cause.** A replay looked for the output only in the chat's current messages.

**Fix** (d2f71993). It also looks in the SDK's own copy of the message of the read that it replaces.

**Cost.** None. The SDK itself still discards an output that arrives after the resumption has begun and before its call is restored.

**Test.** "a resumption keeps the output of a message that was removed" in `clients/typescript/test/ai-sdk-remounts.test.js` fails without the fix. The tester's script passes.
