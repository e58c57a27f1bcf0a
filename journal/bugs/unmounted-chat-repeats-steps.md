# An unmounted chat ran further steps beside the visible one

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A user left a chat twice during a slow client tool, and returned. Later steps were sent twice, and their tool ran twice.

**Cause.** Since 8ef58dd0, the first mount's output went to the second mount unless its read was aborted. An unmount aborts no read that has completed.

**Fix** (6c754ca9). A chat whose `stop` has been called since its resumption receives no output.

**Cost.** That output is [lost](remount-loses-tool-output.md), as before 8ef58dd0. The check uses the SDK's private `stopGeneration`.

**Test.** "a chat that is unmounted after its resumption receives no output" in `clients/typescript/test/ai-sdk-remounts.test.js` fails without the fix. The tester's script passes.
