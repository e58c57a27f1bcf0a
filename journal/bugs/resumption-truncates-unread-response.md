# A resumption of a later response dropped the rest of an unread one

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A tab was behind in a resumed response, another device started the next, and the tab resumed again. The first message stayed truncated, without an error.

**Cause.** The SDK aborts the earlier resumption, and the transport continued its response only if the route named no other.

**Fix** (bd734d3, bfa7771). The resumption reads both responses. The first commit followed the earlier one without a limit, and passed its error on. Another tester showed that a crashed writer then hid the later response. The read now moves on after 5 s without a chunk, and drops that error.

**Cost.** The later response waits for the earlier one, and `onFinish` is called once. An earlier response that pauses for 5 s stays incomplete.

**Test.** "a resumption of a later response completes the unread one" in `clients/typescript/test/ai-sdk-races.test.js` fails without the first commit, and with `failed` without the second.
