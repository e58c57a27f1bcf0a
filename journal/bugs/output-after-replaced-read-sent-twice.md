# A tool's output at the end of a replaced read started two requests

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A tool added its output after 100 to 1,000 microtasks, and the next step was generated twice.

**Cause.** Since 0c68d5c, the chat was ready for most of a wait of 1,000 microtasks.

**Fix** (a3042f94). The wait ends when the chat is ready. The few microtasks until the SDK ends the resumption remain.

**Cost.** That of [the queue's fix](resumption-pauses-message-queue.md), with the same limit.

**Test.** "an output at the end of a replaced read is sent once" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
