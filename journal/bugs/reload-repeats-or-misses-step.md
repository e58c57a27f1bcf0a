**Status: open.** A repeated step no longer runs twice, but a reloaded page can still miss a response.

# A reload during an unanswered request repeats its step, or misses its response

**Found by** the AI SDK's stress test, which has since skipped such reloads. An independent tester (a model) pointed out that the repetition is not unavoidable.

**How it showed.** The new page completed the previous step and sent the next one again, so the model and an approved tool ran twice. Two devices did the same without a reload. If the resume
route answered 204 instead, the page showed nothing of the pending response.

**Cause.** The page cannot know whether the request arrived, and the route gave every request a new stream.

**Fix for the repetition.** `claimResponse` derives the stream's name from a digest of the continued message, and a [conditional patch](claimed-response-mixes-answers.md) selects the one request that writes it.
The transport is unchanged. A failed or cancelled step gets the next name, or a retry would replay the failure forever.

| Other key | Why not |
|---|---|
| A request ID from `sessionStorage` | It does not cover a second device. As a header it fails the preflight of a route on another origin, and as a field it fails a strict schema |
| The message's ID and number of parts | A step that the application resends with a corrected output would get the old answer |

**Cost.** An application that deliberately resends an equal step gets the same response while its stream exists. Routes must adopt the function.

**What remains.** To get the missed response, the new page would have to resend the request. It would need all its messages, headers and body in `sessionStorage`, because the saved messages can
lack the question and the previous answer. That can exceed the storage's quota, keeps credentials there, and would resend a question that the user has since deleted. It was not built, so
the stress test still skips these reloads.

**Tests.** `claims.test.js`. Its test of the missed response is marked `todo`.
