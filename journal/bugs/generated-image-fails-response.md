**Status: fixed.**

# A generated image above 6.3 MB failed its AI SDK response

**Found by** an independent tester (a model).

**How it showed.** `pipeFrom` rejected with `RangeError`, and the chat lacked the image and all later text. So did any large tool output.

**Cause.** Each chunk was one append, of at most 8 MiB.

**Fix.** A larger chunk is stored as transient fragments, which the transport joins. Smaller chunks are stored as before, so a page of release 0.4 misses only a chunk that used to fail.

**Tests.** `chunks above the limit of an append arrive whole, also after a resumption` in `test/ai-sdk/endings.js`.
