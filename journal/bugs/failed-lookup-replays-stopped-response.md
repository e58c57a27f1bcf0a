# A resumption replayed a stopped response after a failed lookup

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** One `resumeStream` got 502, and the chat was stopped. A later one got 204, erased later text and ran a finished tool again. This was a regression of 1d429c1.

**Cause.** The SDK never aborts the signal of a failed resumption, so the response counted as unread forever.

**Fix** (f3ccf6e, a1156a3). The lookup removes its signal when it ends. The first commit also continued an interrupted resumption, with which the tester's script still failed.

**Cost.** After that error, a 204 does not complete the message: the application must load it.

**Test.** "a stopped read is not continued after a failed lookup" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.

**Since d4eba46b**, a resumption after `stop` completes the message without erasing text or repeating a tool. The test, now in `test/ai-sdk/races.js`,
checks that the failed lookup continues nothing, and that the next resumption completes the text.
