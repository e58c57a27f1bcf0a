# A model error before the first token left an empty assistant message

**Found by** an independent tester (a model), with real processes.

**How it showed.** After `start` and `error`, the chat had an assistant message without parts, and sent it with every later request. `DefaultChatTransport` adds none.

**Cause.** The transport injects a `start` with an ID before the first chunk that changes the message. It counted a bare `start` and `start-step` as such chunks, although the SDK writes nothing for them.

**Fix.** `changesMessage` follows the SDK for `start`, `start-step` and `message-metadata`. It has no cost.

**Test.** `a response that ends before its first part adds no message` in `ai-sdk/reads.js`, with four versions of the SDK.
