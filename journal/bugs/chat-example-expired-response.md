# The chat example stopped answering once an earlier response had expired

**Found by** an independent tester (a model).

**How it showed.** With a retention of 20 s, 19 of 24 turns got no response.

**Cause.** Each turn renews the conversation, but not its responses. Reading the history failed on a 404, before a producer existed that could close
the stream.

**Fix** (d804dd5). An expired response counts as empty. The history is read inside `pipeFrom`, so any other error closes the response as `failed`.

**Tests.** "answers after an earlier response has expired" in `examples/chat/test/chat-failures.test.js` fails without it. The tester's script has 0
of 24 turns without a response.
