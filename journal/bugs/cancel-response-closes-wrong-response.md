# `cancelResponse` closed the next message's response, or none

**Found by** two independent testers (models).

**How it showed.** A page sent its next message without awaiting `cancelResponse`, which then closed the new response. If a route reused a stream
name, it closed nothing on a second device.

**Cause.** The method read the chat's state after its first request, and the transport identified a response by its name alone.

**Fix** (e819f92, bbe22c6, 8348d6e). It takes the state when it is called. A resumption compares the incarnation of a known name. e819f92 alone missed
a resumption that had started in the same task, which an existing browser test showed. A third tester delayed the closure
until the name had a later response; since 20109cd it names the incarnation that the chat has read.

**Cost.** One `HEAD` when a chat resumes a response that it has already read.

**Tests.** "cancelResponse does not close the response to a later message" and "... that reuses a stream name" in
`clients/typescript/test/ai-sdk-races.test.js` fail without the fixes.
