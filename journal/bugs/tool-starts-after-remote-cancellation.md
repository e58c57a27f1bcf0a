# A queued client tool started after another device's cancellation

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A step had two client tools. Another device cancelled during the first, and the second started 2.8 s later.

**Cause.** The read is suspended within one chunk, and saw the closure only after all calls of that chunk.

**Fix** (1869f40). A `HEAD` precedes each call that follows another one, and each new call of a resumption.

**Cost.** One round trip for each such call while the stream is open. In an outage, the call waits.

**Test.** "no queued tool starts after another device's cancellation" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
