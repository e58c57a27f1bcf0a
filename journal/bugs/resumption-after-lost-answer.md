# A resumption can show a response whose route's answer was lost as the answer to a later message

**Found by** an independent tester (a model), on real processes, as the remainder of [c56c26c](resumption-shows-stopped-response.md). **Open; no fix has been tried.**

**How it showed.** The first request started a response, but its answer was a 502. The second request was refused. A resumption showed the first response after the second message.

**Cause.** The transport never learned that stream's name, so it cannot tell it from the response to a later message of another device.

**Left to try.** `includeContinuedMessage` could store the ID of the request's last message in the stream.

**Test.** "a resumption ignores a response whose route's answer was lost" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
