# An ended TypeScript reader kept its connection

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** Five aborted tails kept their sockets, and Node.js 20 did not exit.

**Cause.** With `redirect: "error"`, its `fetch` ignores the signal for the body after a garbage collection.

**Fix** (47c1ec6). The abort also cancels the body.

**Cost.** None known.

**Test.** "an ended request closes its connection after a garbage collection" in `clients/typescript/test/http.test.js` fails without the fix.
