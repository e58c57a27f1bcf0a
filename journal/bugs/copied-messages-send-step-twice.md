# After `setMessages`, a resumption sent the next step twice

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** The application replaced its messages with equal copies during a response, and then resumed. The next step's tool ran twice.

**Cause.** A resumption recognized the sending chat by the identity of its user message. With a copy, both reads continued, and the end of each sent the automatic request.

**Fix** (6b826b99). It also compares the chat objects, and the signal of the chat's active request with that of the send.

**Cost.** None. With two copies of `ai`, no chat is found, so only the identity of the message applies.

**Test.** "a resumption replaces the read of a send whose messages are copied" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix. The tester's script passes.
