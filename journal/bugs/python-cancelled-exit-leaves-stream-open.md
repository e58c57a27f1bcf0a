# A cancellation left the stream of Python's `async with` open

**Status: fixed in ab445e6d.** The client's `close` waits up to 2 s for such closures.
The rest of this file describes the code and the tests before that commit.

**Found by** an independent tester (a model).

**How it showed.** HTTP clients disconnected from a Starlette `StreamingResponse` with a producer. 7 and 9 of 20 streams stayed open.

**Cause.** The block's exit awaited its appends in the caller's task before it sent the closure. A cancel scope of anyio cancels every `await`.

**Fix** (517d944f). The flush and the closure run in their own task, which the caller awaits through `asyncio.shield`.

**Cost.** One task for each block.

**Test.** `test_close_although_exit_of_block_is_cancelled` in `clients/python/tests/test_client.py` fails without the fix. The tester's script passes.

**Still open.** If the cancellation also closes the client, the closure is not sent, like any unflushed value. Waiting for it there was not tried.
`test_close_stream_before_client_after_cancelled_exit` is expected to fail.
