# With older versions of the AI SDK, a resumption showed the received text twice

**Status: unsupported.** The code and tests for those versions were removed with [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** With `ai` 6.0.200, a stop and a resumption gave `one two one two three`.

**Cause.** The transport replays a response from its first chunk, and relied on the SDK to empty the message first, which it does from 6.0.304 and 7.0.138.

**Fix** (bd734d3, 0c68d5c). If the SDK does not read `resumeStreamIsReplay`, the transport empties the message in the SDK's private state. It also ends a resumption to which the SDK passes no signal, and replays no message but the last. Because the faults below remain, cecaebaa excludes these versions from the peer range. `package.test.js` fails without that.

**Cost.** With these versions, the transport wraps `setStatus` despite `getMessages`, and with two copies of `ai` a replay over existing parts ends with an error.

**Still open,** if the range is overridden:

| Versions | Fault | Why |
|---|---|---|
| Before 6.0.90 | Without `getMessages`, a resumption can show the response to an earlier message. One that overlaps another request, or follows a client tool's call, can end with an error or incomplete. With 6.0.0, 19 of 66 tests failed at bd734d3 | The SDK starts its request before `reconnectToStream`, so the transport finds the chat only after its first change |
| 6.0.90 | A resumption beside a send sent a tool's output twice, in 1 of 599 random chats | Not diagnosed, and without a test |
| 7.0.0 | Without `includeContinuedMessage`, another device shows the response after a denial as a second message | Not diagnosed, and without a test |

**Tests.** `clients/typescript/test/ai-sdk-6-0-0.test.js` fails without the fix. It has an expected failure for the first row.
