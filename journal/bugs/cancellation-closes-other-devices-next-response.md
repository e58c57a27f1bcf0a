# `cancelResponse` closed the answer to another device's next message

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** The resume route took 600 ms. Another device saw the cancellation and sent a message, whose response was cancelled too.

**Cause.** Since e7009501, every call asked the route, and recognized only its own transport's later sends.

**Fix** (40d9e267). A call that cancels its known response asks no route.

**Cost.** Of [two open responses](unknown-response-is-not-cancelled.md), one call closes only the known one.

**Test.** "cancelResponse closes no response that follows the cancelled one" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix. The tester's script passes.
