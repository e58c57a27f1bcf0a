# Clearing a running response's attributes let a second request write into it

**Status: open** until the response's first chunk, and fixed from then on.

**Found by** an independent tester (a model), on real processes. It came with dc3ea520, and was in no release.

**How it showed.** After a patch with `attributes: null`, an equal request got a second producer. In 20 of 20 steps, the stream had the chunks of both answers.

**Cause.** `claimResponse` took a stream without the attribute `tailwaterClaim` for unclaimed.

**Fix.** A stream with bytes counts as claimed too. Requiring the initial metadata version would also cover the time before the first chunk, but clients must treat that version as opaque.

**Test.** `a running response stays claimed without its attributes` in `clients/typescript/test/claims.test.js` fails without the fix. No test shows the remaining case.
