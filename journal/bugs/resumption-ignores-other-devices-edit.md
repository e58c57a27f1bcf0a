# The sender of a question resumed no other device's edit of it

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A laptop loaded a phone's edit of its question. Its resumption showed no answer.

**Cause.** Since bfa7771, the response was compared with the laptop's old request.

**Fix** (a3042f94). A request no longer counts once the chat's message has another text.

**Cost.** None known.

**Test.** "a chat follows another device's edit of its message" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
