# A tool loop failed once its message exceeded 8 MiB

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A client tool returned 1 MB in each step. The tenth response and each repetition failed.

**Cause.** `includeContinuedMessage` stored the whole message in one append.

**Fix** (8ef58dd0). A message of more than 2,000,000 characters of JSON is stored as fragments, which the replay joins. Omitting it would have left other devices without the earlier steps.

**Cost.** If the route's answer to such a step is lost after an earlier failed step of the message, a resumption ignores its response.

**Test.** "a response continues a message that exceeds the limit of an append" in `clients/typescript/test/ai-sdk-remounts.test.js` fails without the fix. The tester's script passes.
