# A busy TypeScript client could not retry a patch

**Found by** an independent tester (a model), with real processes.

**How it showed.** After one burst of appends over TLS, a token expired. `updateMetadata` then failed after 75 s, on a healthy cluster.

**Cause.** The client transferred a request's body to its worker thread, which detaches the buffer. Appends build a body for each attempt, but patches and feeds reuse theirs.

**Fix.** The message copies the body, so no caller has to know which thread sends it. The code that handed an unsent body back is gone.

**Cost.** One copy of each body that the worker thread sends, which was not measured.

**Test.** The fault `patch` in `worker-thread.test.js`.
