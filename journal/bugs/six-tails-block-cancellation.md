# Six tails in one browser block `cancelResponse`

**Status: open.**

**Found by** a model, by reading.

**How it showed.** In Chromium and Firefox, with one endpoint and HTTP/1.1, `cancelResponse` timed out beside six tails, and succeeded beside five.

**Cause.** A browser opens six connections to a host. The HAProxy configuration [prefers HTTP/1.1](haproxy-http2-ends-aborted-response.md) since 615e3d8.

**No fix was built.** HTTP/2 would bring wrong bytes back. Pausing the chat's own read frees one connection, which a seventh tail would take.

**Test.** "cancelResponse beside 6 tails" in `examples/chat/test/ai-sdk.test.js` is expected to fail.
