# A resumption paused AI SDK 7's message queue

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** With `experimental_queue`, a queued message stayed unsent after a resumption.

**Cause.** The replaced read ends with an abort, after which the SDK pauses its queue.

**Fix** (a3042f94). The transport restores the SDK's private flag.

**Cost.** A resumption that replaces a send's read wraps `setStatus` despite `getMessages`. With two copies of `ai`, it finds no chat, and the fix has no effect.

**Test.** "a queued message follows a resumption" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
