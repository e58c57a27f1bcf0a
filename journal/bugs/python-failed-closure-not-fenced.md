# Python did not fence a failed `close` in the background

**Found by** an independent tester (a model), by reading. The tests below reproduce it on real nodes.

**How it showed.** `close` timed out, and its delayed request closed the stream later. If the process read the stream first, a repeated `close` raised `FencedError`.

**Cause.** The fence waited for a read, because it refuses a repeated `close`. TypeScript repeats the first failure instead, and Rust sends the closure again.

**Fix** (d839aac). A producer with a random ID starts the fence at once. If that refuses a repeated closure, the closure moves to the next epoch, which nobody else can use.
All values are durable by then.

A producer with an `identity` is unchanged, because its next epoch belongs to its successor, whose `flush` fences it. A closure has no bytes, so it stores nothing twice.

**Cost.** One more request for a repeated `close`.

**Tests.** `test_fence_failed_closure_in_background` and `test_repeat_failed_closure[fenced]` in `clients/python/tests/test_incarnations.py` fail without the fix.
