# The check of an ignored response loses a tool's output, or makes the chat `ready`

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** The route named the response to a delayed copy of a request, and the read of its first chunk was slow. There were four effects:

| During that read | Effect |
|---|---|
| A tool adds its output, and the chat's own response has more chunks | The output is lost |
| A tool adds its output after that response has ended | The output is not sent |
| The next request starts | The end of the resumption makes the streaming chat `ready` |
| An earlier resumption was active | The chat is `ready` until the read returns. In one of 200 random chats, an output was then sent twice |

**Cause.** The transport checked a response after `reconnectToStream` had returned. By then the SDK treats the resumption as its active request, although the send's read continues, or the check ends in an abort.

**Fix** (eeb72234). While the chat reads a response, the check is part of the lookup, and an ignored response counts like a 204. That removed the fallback read. The active read supplies the
chat's messages, unless the resumption's signal belongs to another chat object. Without an active read the check stays in the read, which now completes instead of aborting if a tool's
output has arrived meanwhile, so the SDK sends it.

**Cost.** Without `getMessages`, the transport also finds the chat at a response's first text. A chat stays with its active response if the named one has no first chunk within 5 s.

**Tests.** The four tests from "an output during the check of an ignored response is sent" on, in `clients/typescript/test/ai-sdk-races.test.js`, fail without the fix. They had waited for the end of the lookup,
and now wait for the delayed read. The tester's three scripts pass with AI SDK 6 and 7, and so did 200 random chats with version 6.
