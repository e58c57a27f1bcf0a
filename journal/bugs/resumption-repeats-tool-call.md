# A resumption repeated `onToolCall`

**Found by** two independent testers (models).

**How it showed.** `resumeStream` beside an active read delivered the second of two parallel calls twice. A resumption that overlapped a send repeated
a call, and started a third response.

**Cause.** Both reads converted a call before the SDK had consumed it. In the second case, the route named a response whose history the transport had
dropped.

**Fix** (e819f92, 2e7d484). Each chunk is converted when the SDK pulls it, and a resumption replaces the chat's active read. A lookup that overlaps a
send is repeated, and a superseded response is not resumed. Repeating the lookup alone failed, because the earlier response can end last.

**Cost.** The replaced read's `onFinish` gets `isAbort`. A transport keeps each response that was superseded before its end.

**Tests.** "a resumption beside an active read" and "a resumption that overlaps a send" in `clients/typescript/test/ai-sdk-races.test.js` fail without
the fixes.
