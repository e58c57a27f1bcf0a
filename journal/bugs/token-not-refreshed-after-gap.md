# A TypeScript producer failed at a second 401 that did not follow the first

**Found by** an independent tester (a model), by reading. The test below reproduces it with scripted refusals.

**How it showed.** A pipelined append got 401, then a sequence gap with the new token, and 401 again when it was resent. The producer failed without asking for a token.

**Cause.** Only a retryable error cleared the flag that allows one refresh. Python resends with a new retry state, but kept the flag when it repeats a creation. Rust has no token function.

**Fix** (d839aac). Every other error clears it, in both clients.

**Cost.** None.

**Test.** "a token is refreshed again after a sequence gap" in `clients/typescript/test/incarnations.test.js` fails without the fix.
