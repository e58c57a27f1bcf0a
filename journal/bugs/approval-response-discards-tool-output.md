# A resumption discarded the output of an automatically approved tool

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** With AI SDK 7, the part returned to `approval-responded`, and the chat stopped.

**Cause.** The replay applied `tool-approval-response` to the restored part.

**Fix** (a3042f94). It omits that chunk if the part has its answer.

**Cost.** None known.

**Test.** "a resumption keeps the output of an automatically approved tool" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
