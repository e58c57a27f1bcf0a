# A resumption showed a stopped message's response as the answer to the next message

**Found by** an independent tester (a model), on real processes.

**How it showed.** The chat sent a message, stopped before the route had answered, and sent another. After a resumption, its last message was the answer to the first. A refused second request had the same effect.

**Cause.** A response was recorded as superseded only when a later answer replaced it.

**Fix** (c56c26c). A send supersedes the last response when it starts, and an answer that arrives after a later send is superseded at once.

**Cost.** After a refused send, only a new transport resumes the earlier response.

**Test.** Both cases of "a resumption ignores a stopped message" in `clients/typescript/test/ai-sdk-races.test.js` fail without the fix.
