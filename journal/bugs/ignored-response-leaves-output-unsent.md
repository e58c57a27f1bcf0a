# An ignored resumption leaves the output for a loaded message unsent

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model), in two of two runs. The parent of d997dc5 passed both.

**How it showed.** During the slow first read of a resumption, the application loaded a later message, and added its own tool output to it. The response was ignored, and the chat became `ready` without sending the output.

**Cause.** Since d997dc5, an ignored read completes only if the last message has kept its ID.

**Fix.** None has been tried. That commit stays, because [its bug](ignored-response-sends-loaded-output.md) ran a step twice.

**Test.** "an own output for a loaded message is sent" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
