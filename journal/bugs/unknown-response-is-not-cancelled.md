# `cancelResponse` misses a response that another device has started since the last request

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** A chat resumed and got 204. Another device then sent a message. The first chat's `cancelResponse` resolved, and the response continued.

**Cause.** A transport asks the route only before its first request, or after a failed one. Otherwise it closes the last response that it knows.

**Left to try.** A lookup in every call. It could name the response to a message that is sent right after the call. No fix was tried.

**Test.** "cancelResponse closes another device's later response" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
