# With two copies of `ai`, a second component's resumption truncates the sending chat

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** Two components shared a chat ID and a transport. The second resumed during the first one's response, which became `ready` with half of its text.

**Cause.** Since 3132c872, any chat with the user message's ID counts as the sender if no chat object is found.

**Why it is open.** The transport cannot tell that chat from the sender with copied messages. Without that commit, [tools ran twice](copied-messages-send-step-twice.md), which is worse.

**Test.** "a second chat that is not found leaves the sender's read" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
