# A failed lookup truncated a resumed response

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A tab read by resumption. A second lookup failed, and a third got 204. The chat was ready with half of the text.

**Cause.** The SDK had aborted the first read, and only a send's read was continued after a failure.

**Fix** (a3042f94). Every unread response is continued, also if the cluster is unreachable. Remembering it for the next resumption is impossible, because the transport sees no `stop` after an error. The tester's script awaits the second resumption before it ends the response, so it was run with that wait limited to 1 s.

**Cost.** The lookup's error is not reported.

**Test.** "a failed lookup continues a resumption" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
