# The check of an ignored response loses a tool's output, or makes the chat `ready`

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** The route named the response to a delayed copy of a request, and the read of its first chunk was slow. There were four effects:

| During that read | Effect |
|---|---|
| A tool adds its output, and the chat's own response has more chunks | The output is lost |
| A tool adds its output after that response has ended | The output is not sent |
| The next request starts | The end of the resumption makes the streaming chat `ready` |
| An earlier resumption was active | The chat is `ready` until the read returns. In one of 200 random chats, an output was then sent twice |

**Cause.** The transport checks a response after `reconnectToStream` has returned. By then the SDK treats the resumption as its active request, although the send's read continues, or the check ends in an abort.

**Left to try.** The check could be part of the lookup, but the chat's messages are not always known then. No fix was tried.

**Tests.** The four tests with `ignoredOptions` in `clients/typescript/test/ai-sdk-races.test.js` are expected to fail.
