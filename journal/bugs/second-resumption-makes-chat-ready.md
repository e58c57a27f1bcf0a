# A second resumption made a chat ready during its response

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A tool's output arrived during the second lookup. The SDK sent the half-read message, and a later tool never ran.

**Cause.** The abort of the first resumption ended the send's replaced read.

**Fix** (a3042f94). That read also waits for the lookups and reads that follow.

**Cost.** None known.

**Test.** "a second resumption does not make the chat ready" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
