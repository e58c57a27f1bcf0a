# A resumption lost a client tool's output

**Found by** an independent tester (a model).

**How it showed.** A replay over a slow link was interrupted, or the output arrived during it. The call then stayed without an output, and was not
repeated. With two copies of `ai` and no `getMessages`, any resumption did that.

**Cause.** A replay emptied the chat's message at its first chunk, long before it reached the call.

**Fix** (e819f92). A replay starts only when it has every delivered call and knows the outputs. If it cannot find the chat, it leaves the message
unchanged, and ends with an error that names `getMessages`.

**Cost.** The message does not advance until the replay has downloaded the last delivered call. With two copies of `ai` and no `getMessages`, the rest
of the response is not shown.

**Tests.** "an incomplete replay keeps earlier and new tool outputs" and "a resumption that cannot find the chat" in
`clients/typescript/test/ai-sdk-races.test.js` fail without it. The tester's script waits for the message to be emptied, which no longer happens, so
it stops in its setup. A copy that acts after 0.25-3 s instead lost 4 of 36 outputs before the fix, and 0 of 36 after it. In one of about 150 such
chats the output was kept but the status was `error`; that did not repeat, and its cause is unknown.
