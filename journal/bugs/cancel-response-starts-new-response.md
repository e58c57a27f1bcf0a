# `cancelResponse` started a new response, which ran the stopped tool

**Found by** an independent tester (a model).

**How it showed.** Stop was pressed between a client tool's output and the next token. With `sendAutomaticallyWhen`, 5 of 5 chats sent a new request.

**Cause.** The transport ended the read normally, and the AI SDK takes only an `AbortError` for a stop.

**Fix** (e819f92). The read of a cancelled response ends with that error, on every device. It also does if the response completed before this device's
closure arrived.

A second tester showed that a client tool which is still running at the stop starts a response with its output. Since ec31e74, the transport records
the calls without an output at the cancellation, and ends the first request that has such an output with the same error.

**Cost.** The transport finds the chat at each tool call, by its brief wrapper of `setStatus`. An application that does not send automatically
needs a second `sendMessage()` to continue after such a tool.

**Tests.** "cancelResponse starts no further response" and "a stopped tool's output starts no response"
in `clients/typescript/test/ai-sdk-races.test.js` fail without the fixes.
