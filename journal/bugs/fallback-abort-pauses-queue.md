# A response that ended during the check of an ignored one paused the message queue

**Found by** an independent tester (a model).

**How it showed.** With AI SDK 7's `experimental_queue`, the chat became `ready`, and its queued message was not sent.

**Cause.** Since de056e13, that resumption ends with an abort, after which the SDK pauses its queue.

**Fix** (af85fcf4). The transport then continues the queue, unless it was already paused or `stop` has aborted the resumption.

**Cost.** It depends on one more private method of the SDK.

**Test.** "a queued message follows a response that ends during the check of an ignored one" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
