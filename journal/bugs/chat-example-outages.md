# The chat example lost answers and misreported messages after faults

**Found by** an independent tester (a model).

**How it showed.** After an outage of 90 s, the rest of an answer was lost. A message shown as not sent was delivered later, beside its correction.
After a restart of the server, the page waited for 60 s. A reload lost a pending stop, gave up after one failed request, or allowed a second answer at
once. An oversized message got the advice to send it again.

**Cause.** The server had a retry timeout of 60 s, and kept retrying after the page had given up. The page kept its state only in memory.

**Fix** (d804dd5). The server retries without limit, and withdraws a turn whose append it has not sent. A repeated or corrected send keeps its turn
ID. The page saves unsent messages and stops in `sessionStorage`, and asks the server about an idle response, which a restarted server closes.

**Cost.** One request every 3 s for an idle response.

**Tests.** The cases of `examples/chat/test/chat-failures.test.js` fail with the earlier example in Chromium. The one for a restart first passed
there, because the test model's own timeout failed the response; 17944ec corrects it.
