# A resumption of a finished response ran a tool twice, or cut the answer short

**Found by** an independent tester (a model), on real processes.

**How it showed.** The server had finished a response that the chat was still reading, so the resume route answered 204. During a client tool's call, `resumeStream` led to 5 requests
instead of 3, and the next tool ran twice. During an earlier resumption, the text ended after 5 of 20 words, without an error.

**Cause.** The transport returned no stream. The SDK then sets `ready`, so that both the output and the end of the read sent a request, and it has already aborted an earlier resumption.

**Fix** (1d429c1). If the route names no usable response, a resumption continues the one that the chat was reading, if its stream still exists. A read that `stop` has ended
is not continued: the application may since have loaded that message under another ID.

**Cost.** One `HEAD` in that case.

**Tests.** "a resumption during a finished response's tool call sends its output once" and "resumptions after the end of an unread response" in
`clients/typescript/test/ai-sdk-races.test.js` fail without the fix. Both variants of the tester's script pass with AI SDK 6 and 7.
