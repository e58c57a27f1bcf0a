# A resumption showed the answer to a message that the chat lacks

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A second tab had loaded only the first question, and showed the answer to the second one below it.

**Cause.** `isResponseOutdated` returned before that check if the transport had sent no request.

**Fix** (f3ccf6e). The check applies to every chat.

**Cost.** With `includeContinuedMessage`, an application that changes message IDs when it saves them cannot resume after a reload.

**Test.** "a resumption ignores the response to a message that the chat lacks" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
