# A chat with only the question ignored a later step of its answer

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A second device had loaded the user's message, and resumed during the step after a client tool. It showed neither an answer nor an error.

**Cause.** Since f3ccf6e, a chat that ends with a question ignores the response to a message that it lacks. A later step responds to the assistant's message.

**Fix** (a796f0eb). Such a response is accepted if its request's last user message is that question, unless the chat has itself requested an answer to it last.

**Cost.** None.

**Test.** "a chat with only the question resumes a later step of its answer" in `clients/typescript/test/ai-sdk-remounts.test.js` fails without the fix. The tester's script passes.
