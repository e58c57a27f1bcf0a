# A resumption showed an answer under another version of its question

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** "Is 7 prime?" was edited to "Is 8 prime?" without a network. A resumption then showed the old answer below it.

**Cause.** An edit keeps the message's ID, which was all that a response stored.

**Fix** (3fd9e3d, 0c68d5c, bfa7771). `includeContinuedMessage` also stores a hash of the message's text. It is compared with the chat's last request and, for the response to an edit or a regeneration, with the chat's message. The first commit ignored every response to an edited message, which another tester showed to lose right answers. That rule remains for streams without a hash.

**Cost.** If a route or a database changes the text, those responses are not resumed. To keep the others resumable, the first response to a message is not compared in a chat that has sent no request.

**Tests.** "a resumption shows no answer from before a failed edit", "a resumption recovers the lost answer to an edit" and "a resumption shows no answer to another version of the question" in `clients/typescript/test/ai-sdk-races.test.js` each fail without one of the commits.
