# The TypeScript suite did not exit

**Status: fixed.**

**Found by** CI.

**How it showed.** `ai-sdk-races.test.js` and `ai-sdk-7.test.js` reported all of their results, and then ran forever.

**Cause.** The expected failure for a remote cancellation failed in its setup: `createProducer` refuses `application/json`. Its response stayed open, and the chat's
live read retried without limit after the cluster had stopped, as documented. No producer was involved.

**Fix.** The test appends with a plain request, and reaches its assertion.

**Test.** The file exits after 5 s. Before, a timeout of 45 s ended it.
