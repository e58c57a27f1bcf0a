# A transport that is created at each render repeats a tool call

**Status: fixed** by [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). The rest of this file describes the earlier transport.

**Found by** an independent tester (a model), as a lead.

**How it showed.** With `useChat({ transport: new TailwaterChatTransport(...) })`, a resumption ran a client tool again.

**Cause.** `useChat` uses the transport of its last render, and each transport remembers only its own deliveries and reads.

**Left to try.** Transports could share their state by client, route and chat ID. That would also join chats that are independent today. No fix was tried.

**Test.** "a chat's next transport repeats no tool call" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
