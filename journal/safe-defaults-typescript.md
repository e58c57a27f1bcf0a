# Safe defaults of the TypeScript client and the AI SDK transport

## Problem

An independent tester (a model) listed twelve caveats of the manual that cover a wrong result under default settings. Six concern this client.

| Caveat | Default now | What remains |
|---|---|---|
| A failed response closes as `failed` only "if the source throws" | [The chunks choose the reason](bugs/failed-model-closes-as-completed.md) | Nothing known |
| A restarted producer "must send a barrier" | A producer that follows a read sends it, and fails with `stale_read` if that read has missed its first value | As in the [other clients](safe-defaults.md) |
| "A client tool can run again after a reload" | A tool with an output does not | A tool without one, and a second device |
| After `stop`, a resumption restores a deleted or edited answer | It does not | Other devices |
| The first example reads from a byte position | It uses a token | A number is still accepted |
| The AI SDK's names are outside the user's prefix | The manual's route uses `user/ID/~/response/` | The application chooses the prefix |

## Client tools

The tab saves each output in `sessionStorage`, and a replay adds it instead of calling `onToolCall`. The next request is then equal too, so its claim finds the running step.
While a chat is streaming, the SDK reports an output to no callback, and the transport [cannot replace `addToolOutput`](ai-sdk-resumption.md#what-failed-and-what-differs-from-the-prototype).
So the controller also saves the outputs at `pagehide`. The first version instead polled the message every 50 ms, which never ended in a page whose read hangs. The differential test found that.

**No default is safe for a call without an output.** The page may have ended just before the side effect or just after it, and both leave the same state.

- *Never call it again* leaves the chat stuck if `onToolCall` only opens a dialog, or starts a request that it does not await.
- *Add an error output* tells the model that a tool has failed which may have succeeded, and the model usually calls it again, with a new `toolCallId`. That defeats the idempotency key, which is the only exact remedy.
- *Claim each call in the cluster* would cover a second device. But a page's token cannot write, and a claim by a page that then ends has the same two outcomes.

## Stopped answers

The SDK has no event for a deletion, and `setMessages` also serves to load the saved messages, which lack an unfinished answer. Treating each missing answer as deleted would break
"stop, load, resume". The two differ in object identity: `filter`, `slice` and `map` keep the question's object, and a load creates a new one. So an answer counts as deleted or
edited only while the chat has the same preceding message as at its `stop`. The check runs at the next resumption, remount or `pagehide`, and its result is in `sessionStorage`.
An application that deletes the answer in its database and loads the rest looks like any other load, and must call `cancelResponse`.

Cancelling the response at `stop` would also cover other devices. But React's unmount calls `stop` too, and a response must outlast its page.

## Names and positions

`claimResponse` cannot choose the prefix, because only the application knows the user. Refusing a prefix without a partition key would break the routes of release 0.4, and clusters without a delimiter.
A byte position is what a protocol client or a range in a UI has, so it stays valid. Every offset that the client returns is a token.
