# An answer that the user had stopped and deleted returned after a reload

**Found by** an independent tester (a model), with real processes.

**How it showed.** After `stop`, the application deleted the turn. At the next reload or remount the answer was back without its question, and went to the model with the next request.

**Cause.** The tab remembers an interrupted response, and completes it if the route answers 204. It was matched like one that the route names, which may be another device's next turn and so
needs no question. `cancelResponse` after `stop` also left the tab's record unfinished, because no read saw the closure.

**Fix.** A response that only the tab remembers needs its question or its own message in the chat. `cancelResponse` ends the record. That also keeps a reload from running the tools of a
response whose completion came before the cancellation.

**Limit.** After `stop` alone, a chat that still has the question gets the whole answer. That equals a page that has loaded its messages before the answer was saved.

**Tests.** `a stopped and deleted … does not return` in `ai-sdk/snapshots.js`.
