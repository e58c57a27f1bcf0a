# A refused value left a gap in a TypeScript producer's stream

**Found by** an independent tester (a model), by reading.

**How it showed.** Of three values passed without waiting, the second could not be encoded. The first and the third were stored.

**Cause.** The refusal rejected only that value's promise.

**Fix** (7986d0c). A value that follows a refused one before its promise can be observed fails the producer. Python had [the same fault](python-refused-value-leaves-gap.md).

**Tests.** "a value that follows a refused one without a wait fails the producer" in `clients/typescript/test/producer.test.js` fails without it.
