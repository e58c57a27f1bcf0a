# A queued client tool starts after another device's cancellation

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** A step had two client tools. Another device cancelled during the first, and the second started 2.8 s later.

**Cause.** The read is suspended within one chunk, and sees the closure only after all calls of that chunk.

**No fix has been attempted.** A `HEAD` before each queued call would narrow the interval to one round trip.

**Test.** "no queued tool starts after another device's cancellation" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
