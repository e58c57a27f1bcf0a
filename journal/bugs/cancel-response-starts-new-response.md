# `cancelResponse` started a new response, which ran the stopped tool

**Found by** an independent tester (a model).

**How it showed.** Stop was pressed between a client tool's output and the next token. With `sendAutomaticallyWhen`, 5 of 5 chats sent a new request.

**Cause.** The transport ended the read normally, and the AI SDK takes only an `AbortError` for a stop.

**Fix** (e819f92). The read of a cancelled response ends with that error, on every device. It also does if the response completed before this device's
closure arrived.

**Not fixed.** A client tool that is still running at the stop calls `addToolOutput` later, and the SDK then sends a request, as it does after its own
`stop`. The transport receives the same arguments as for a deliberate `sendMessage()`, so refusing it would break a button that continues a
response. No code was tried. The application must abort its tools on `isAbort`.

**Tests.** "cancelResponse starts no further response" in `clients/typescript/test/ai-sdk-races.test.js` fails without it.
