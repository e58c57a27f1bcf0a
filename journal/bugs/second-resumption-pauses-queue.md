# A second resumption pauses AI SDK 7's message queue

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** With `experimental_queue`, a chat queued a message and resumed twice during a response. It became `ready`, and the message stayed queued.

**Cause.** The SDK aborts the first resumption, and pauses its queue at the end of every aborted request. The transport undoes that only for the read of a send, which it aborts itself.

**Why it is open.** The pause is a private flag that `stop` sets too. Clearing it could send a message that the user has stopped. No fix was tried. The message is not lost, and the next `sendMessage` continues the queue.

**Test.** "a queued message follows two resumptions" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
