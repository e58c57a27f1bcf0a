# An infinite `idleTimeoutMs` expired after 1 ms

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A listing with an asynchronous token function failed with "no data for Infinity ms".

**Cause.** `setTimeout` replaces a delay above 2^31 - 1 ms with 1 ms.

**Fix** (e9cb923). The delay is limited to that value.

**Cost.** None.

**Test.** "waits for a token if idleTimeoutMs is infinite" in `clients/typescript/test/client.test.js` fails without the fix.
