# After `setMessages`, a resumption sent the next step twice

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** The application replaced its messages with equal copies during a response, and then resumed. The next step's tool ran twice.

**Cause.** A resumption recognized the sending chat by the identity of its user message. With a copy, both reads continued, and the end of each sent the automatic request.

**Fix** (6b826b99). It also compares the chat objects, and the signal of the chat's active request with that of the send.

**Fix** (3132c872). A second tester showed it with two copies of `ai`, where no chat is found. Until 6d8fb521, that resumption had [failed instead](two-sdk-copies-fail-resumption.md). The message's ID now decides there.
Duplicates in the tester's 20 random chats went from 17 to none, and "a resumption that cannot find the chat replaces a send with copied messages" fails without it.

**Cost.** With two copies, a resumption also replaces the read of another chat object with the same transport and chat ID.

**Test.** "a resumption replaces the read of a send whose messages are copied" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix. The tester's script passes.
