# The AI SDK transport showed one response as two messages

**Found by** an independent tester (a model).

**How it showed.** A source or data part preceded the `start` chunk with the message ID.

**Cause.** The first part created the message under the default ID, and the SDK adds a message when the ID changes.

**Fix** (e819f92). The transport uses an ID that it has already received. For a later one, it renames the chat's message first, or keeps the default
ID if it cannot find the chat.

**Tests.** "a message ID after the first part adds no second message" in `clients/typescript/test/ai-sdk-races.test.js` fails without it.
