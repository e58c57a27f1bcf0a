# A client tool started after `cancelResponse` had resolved

**Found by** an independent tester (a model), on real processes.

**How it showed.** The model called two client tools in one step. The user pressed Stop during the first, and the second started 1.7 s later.

**Cause.** A read checked for the cancellation only after it had passed all stored chunks to the SDK.

**Fix** (1d429c1). Once a response is known to be cancelled, an undelivered call reaches the SDK only as input chunks, for which it calls no `onToolCall`. That includes
another device that resumes it. Ending the read at that call would have dropped later text and the outputs of server tools.

**Cost.** Such a call's part stays `input-streaming`.

**Test.** Both cases of "no client tool starts after a cancellation" in `clients/typescript/test/ai-sdk-races.test.js` fail without the fix. The tester's script passes.
