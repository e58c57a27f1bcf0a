# A TypeScript producer acknowledged `NaN`, and stored `null`

**Found by** an independent tester (a model), with real processes.

**How it showed.** `append({ score: NaN })` resolved, and the stream had `{"score":null}`. An invalid `Date` became `null`, and a `Map` became `{}`.

**Cause.** The encoder called `JSON.stringify` without the replacer that patches already had.

**Fix.** Both use one replacer. It runs only if the text contains `null` or `{}`, so other messages keep the fast path. `includeContinuedMessage` converts the chunks of an
AI SDK response first, because the SDK's own transport sends `null`, and a tool's output must not fail the response.

**Cost.** A message with `null` or `{}` is serialized twice.

**Tests.** `a message producer refuses the values that JSON would replace` in `producer.test.js`, and `NaN in a chunk becomes null` in `ai-sdk/reads.js`.
