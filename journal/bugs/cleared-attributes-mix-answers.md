# Clearing a running response's attributes let a second request write into it

**Found by** an independent tester (a model), on real processes. It came with dc3ea520, and was in no release.

**How it showed.** After a patch with `attributes: null`, an equal request got a second producer. In 20 of 20 steps, the stream had the chunks of both answers.

**Cause.** `claimResponse` kept its claim in an attribute, which the application can remove.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| A stream with bytes counts as claimed too | The first fix. It left the time before the first chunk |
| Only the initial metadata version can be claimed | That version is opaque, and a recovery or a restore changes it |
| A second stream holds the claim | It shows in listings, and needs its own expiry |
| Every request appends a chunk with a random ID, and the first one wins | The losers' chunks land inside the response |
| Every request appends with `Stream-Seq: 0` | Chosen. A node stores one such append, also in release 0.3, and no request can undo it |

**Fix.** The claim is the chunk `{"type": "start"}`, which changes no message. Pages of release 0.3 already skip it when they look for the header. Each request has its own producer ID, and a
node recognizes a duplicate before it compares `Stream-Seq`, so the winner's retry succeeds after a lost answer.

**Cost.** The response to a step after a tool has one more chunk. The claim still takes two requests, and the attribute is gone.

**Test.** `a running response stays claimed without its attributes before its first chunk` in `clients/typescript/test/claims.test.js`.
