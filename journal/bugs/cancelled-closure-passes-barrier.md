# A cancelled Python producer closed the stream under its successor

**Found by** an independent tester (a model), with real processes.

**How it showed.** `close` was cancelled while the link delayed its request by 1.5 s. The program called `fence_appends`, read an open stream, and continued with a new producer.
The closure then adopted the barrier's index and was stored, so readers saw half a text as `completed`. That was 3 of 3 runs. The closure at the end of a cancelled `with` block did the
same, even after the barrier had excluded that block's values.

**Cause.** A cancellation covered only the queue of values, and a closure has its own headers outside that queue. TypeScript and Rust keep a closure in the state that their barrier covers.

**Fix** (838b6560). A closure that was requested before the cancellation counts as the producer's last value. A block requests it when its exit starts. It adopts no index, a read waits for it or
excludes it, and its exclusion fails the producer with `producer_cancelled`. A read never excludes a block's closure while its event loop runs, because that would leave the readers waiting.

**Cost.** A stream stays open if `fence_appends` excludes its closure, which is what a successor needs. It can also stay open until its writer timeout if a node refuses a value during a
cancelled exit, because the barrier of that failure can precede the closure.

**Tests.** `test_fence_excludes_cancelled_closure`, `test_read_waits_for_cancelled_closure` and `test_fail_producer_after_excluded_closure` in `test_cancellation.py`. The first two cancel through
a task, `asyncio.wait_for` and an anyio cancel scope.
