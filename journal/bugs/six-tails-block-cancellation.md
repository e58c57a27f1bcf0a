# Six tails in one browser block `cancelResponse`

**Status: fixed** (eedae057). In a browser, the readers of a client [share one response](../typescript-readers.md). Readers with different tokens still need a connection each.

**Found by** a model, by reading.

**How it showed.** In Chromium and Firefox, with one endpoint and HTTP/1.1, `cancelResponse` timed out beside six tails, and succeeded beside five.

**Cause.** A browser opens six connections to a host. The HAProxy configuration [prefers HTTP/1.1](haproxy-http2-ends-aborted-response.md) since 615e3d8.

**Rejected.** HTTP/2 would bring wrong bytes back. Pausing the chat's own read frees one connection, which a seventh tail would take.

**Test.** "cancelResponse beside 6 tails" in `examples/chat/test/ai-sdk.test.js` failed before, and now has a case with 200 tails too.
