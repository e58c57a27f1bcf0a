# A later step of an edit's answer appeared below the old question

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** Another device edited the question, and its answer called a client tool. A resumption showed the second step below the old text.

**Cause.** That step's continuation chunk named only the assistant message.

**Fix** (a3042f94). Every such chunk has the ID and the hashes of the last user message.

**Cost.** None known.

**Test.** "a resumption shows no later step of another version's answer" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
