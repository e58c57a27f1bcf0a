# An ignored response damaged the one that the chat was reading

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** The route named the response to a late first request. The resumption ignored it, but made the chat ready, dropped the active response's error, or left that after a pause of 5 s.

**Cause.** The active response was read as a predecessor before the named one was judged, and an ignored resumption just ended.

**Fix** (a3042f94). The named response is judged first. If it is ignored, the active one is resumed.

**Cost.** One more read, which waits up to 5 s for the first chunk. A response that starts later is judged afterwards, as before.

**Test.** "an ignored response does not end the active one" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
