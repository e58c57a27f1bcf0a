# One refused request disabled the resumption of later steps

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** Step 2 of a tool loop got 429 and was repeated. The route's answer for step 3 was lost, and no resumption showed it. This was a regression of 8fe2591.

**Cause.** The refused request stayed unanswered, and all steps of a message have one ID.

**Fix** (f3ccf6e). A response is accepted if its continued message equals that of the last, unanswered request.

**Cost.** None known.

**Test.** "a resumption recovers a step that follows a refused one" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
