# After a reload, a resumption showed the answer from before an edit

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** An edit's request failed, the application saved the edit, and the page reloaded. The old answer appeared below the new text.

**Cause.** The first response to a message was not compared with the chat's message.

**Fix** (a3042f94). Every response is compared.

**Cost.** If a route or a database changes the text, only the transport that received the response's name resumes it.

**Test.** "a reload after a failed edit resumes no earlier answer" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
