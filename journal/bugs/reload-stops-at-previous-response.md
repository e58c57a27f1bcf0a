# A reloaded page ended its lookups at the previous response

**Found by** an independent tester (a model), on real processes. The [fix for missed responses](reload-repeats-or-misses-step.md), ea0a100f, was incomplete.

**How it showed.** The route took 1 s to start its response, and the page was reloaded 0.1 s after its request. After an approval, the page asked for that approval again, and never showed that
the tool had run. After an answer that was cancelled and not saved, it lost the next question or the edit. That was 15 of 15 pages, and none after the fix.

**Cause.** The page rightly replayed the previous response, but that replaced its record of the unanswered request. The design expected the replay to send the step again, which only an automatic
tool does. The stress test approves automatically, and saves every answer.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| Never replay the previous response | The saved messages can lack it, and only its replay sends a lost step again |
| Restore the approval from the saved request | The SDK would send the step again, and a route without `claimResponse` would run the tool twice |
| Replay it, and keep the request | Chosen |

**Fix.** The request stays unanswered after the replay of an earlier step, or of the answer to another question. The lookups continue after that replay, and do not repeat it. The page also restores
its question after it.

**Cost.** If such a request was lost, the lookups continue until it is 60 s old, as after any other.

**The approval** (9cf0b93f, c7afca23). After that fix, the page still showed the approval request until the step started, and another answer in that time ran a second step. It now shows the approvals of the
saved request, and sends no automatic request while that request may still arrive. After 60 s it asks again. It does not send the step by itself, because the tool may have run unseen if the
resume route ignores `finished=true`. So after a lost request the user waits for up to 60 s. A replay of the previous response passes through the approval request, without waiting in it.

**What remains.** If the previous
response is still running when the request is 60 s old, the page shows the next one only after another resumption.

**Tests.** `a page keeps a sent approval`, `a page asks again for the approval of a lost request`, `a page gets the step after its user's output` and `a page gets the … after an answer that was not saved` in `clients/typescript/test/reloads.test.js`.
ea0a100f had also let `claimResponse` hide a repeated request from the stress test and its simulation. They now fail if one page requests a step twice.
