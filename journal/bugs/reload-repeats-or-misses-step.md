**Status: open** for a regeneration whose own lookup fails or is late (see [Limits](#limits)), and otherwise fixed.

# A reload during an unanswered request repeated its step, or missed its response

**Found by** the AI SDK's stress test, which then skipped such reloads. An independent tester (a model) pointed out that the repetition is not unavoidable.

**How it showed.** The new page completed the previous step and sent the next one again, so the model and an approved tool ran twice. Two devices did the same without a reload. If the resume
route answered 204 instead, the page showed nothing of the pending response.

**Cause.** The page cannot know whether the request arrived, and the route gave every request a new stream.

## The repetition

`claimResponse` derives the stream's name from a digest of the continued message, and a [conditional append](cleared-attributes-mix-answers.md) selects the one request that writes it.
A failed or cancelled step gets the next name, or a retry would replay the failure forever.

| Other key | Why not |
|---|---|
| A request ID from `sessionStorage` | It does not cover a second device. As a header it fails the preflight of a route on another origin, and as a field it fails a strict schema |
| The message's ID and number of parts | A step that the application resends with a corrected output would get the old answer |

**Cost.** An application that deliberately resends an equal step gets the same response while its stream exists. Routes must adopt the function.

## The missed response

The route answers 204 both before the response has started and after it has ended.

| Option | Verdict |
|---|---|
| The new page sends the request again | It was first thought to be the only way. A route without `claimResponse` would run the model and its tools twice, and the page cannot tell such a route. It also needs the request's credentials in `sessionStorage` |
| The page computes the stream's name | It does not know the route's prefix before the first answer |
| The route always names the last response | Every page load would replay it, and call `onFinish` |
| The page repeats its lookup, and asks for a finished response too | Chosen. It runs nothing twice, and an unchanged route gains the responses that start late |

**Fix.** The tab saves the request's time and question, and the stream of its previous response. After a reload it repeats the lookup with `?finished=true`, every 0.25 to 2 s, until the request is 60 s old.
It accepts a finished response only with the request's header, or as an earlier step of the same answer, whose replay sends a lost step again and [does not end the lookups](reload-stops-at-previous-response.md). If the saved messages precede the request,
the page adds the question, and removes what an edit has replaced.

**Cost.** After such a reload, a request that was lost or refused causes about 40 lookups. `sessionStorage` holds the question until the route has answered.

## A regeneration of an answer that the tab has not read

Both responses have equal headers, so the page could have shown the replaced answer, and showed neither if they had ended.

| Option | Verdict |
|---|---|
| The header has the replaced message's ID | It separates them only if the route sets that ID |
| The header has a flag | It does not separate two regenerations |
| Compare the stream's time with the request's | A wrong clock would show the replaced answer |
| Look up the previous response, and then send the `POST` | It delays that request, and a reload during the lookup would lose it |
| Send both at once | Chosen. If the lookup fails, is late or already names the new response, the page behaves as before |

**Fix.** The tab saves the name that this lookup returns. After a reload, it accepts a finished response with the request's header and any other name.

**Cost.** One more request to the `GET` route for such a regeneration, if the page has a `sessionStorage`.

**Test.** `a page gets the finished regeneration of an answer that its tab has not read` in `reloads.test.js` fails without the fix.

## Limits

Both cases need a response that ends before a lookup finds it, and the next load of the saved messages shows it.

- The route ignores `finished=true`. A page then has the same inputs as after a request that never arrived, and its only other action is the `POST`, which would run twice. So no client can fix this.
- The lookup beside a regeneration fails, has no answer before the reload, or is overtaken by the `POST`. The page then has the same inputs whether the route names the new answer or the replaced one, and shows
  neither. Only a `POST` that waits for the lookup, or a new field that each route must accept, would tell them apart. The tests `a regeneration is sent, and hides the replaced answer, despite …` cover the first two.
  A test that expects the new answer is marked `todo`.

## What the restored reloads found

The simulation (`simulated-conversations.js`) showed four faults of the first version, each in about one conversation of 1,000 or fewer. All needed a second chat on the reloaded page.

| Fault | Remedy |
|---|---|
| The first chat's response ended the page's knowledge of the question, so the second kept the text from before the edit | Any chat that has read nothing gets the question, until the next turn |
| A slow lookup named the previous response after the other chat had found the new one, and a tool ran twice | That lookup is repeated |
| A remount kept the answer that a regeneration had replaced | A resumption records the messages that it removes |
| A chat that was one step behind requested the step that the other had resumed, and a tool ran twice | It joins that response |

Two more differences came from the simulation, which ended when an unmount cleared its last timer. Before the fix, 22 of 100 conversations differed. Afterwards, 0 of 7,500 did,
with four versions of the SDK, and 0 of 300 on a real cluster.

**Tests.** `claims.test.js` and `reloads.test.js`. The stress test and its simulation reload during unanswered requests again, also of questions, edits and regenerations, which they had never done.
