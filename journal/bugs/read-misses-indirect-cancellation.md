# A read missed a cancellation that had not yet reached the producer

**Found by** an independent tester (a model), in Python, on real processes at b50170f8. A review of the other clients then found it in Rust. Release 0.3 has the Python bug too.

**How it showed.** A program cancelled a task, read without awaiting that task, and appended the missing text. The stream then had a value twice.

| Streams with a repeated value, on a cluster of three nodes | Before | After |
|---|---|---|
| Python, the tester's script: `wait_for`, a `TaskGroup`, and another thread, 100 each | 98, 100 and 29 | 0 |
| Python, up to six levels of tasks, cancelled at a random time from either thread, three runs of 1,000 | 666, 630 and 676 | 0 |
| Rust, `JoinHandle::abort`, on one thread and on two workers, 600 each | 70 and 35 | 0 |

TypeScript is not affected, because a signal calls its listeners synchronously.

**Cause.** A read looked only for producers that knew of their cancellation. In Python it arrives one iteration of the event loop later for each level of tasks, and never if the task is awaiting
something else. In Rust, `abort` returns before the runtime drops the task.

**Options.** Only the last was measured.

| Option | Verdict |
|---|---|
| Repeat a read if a cancellation was registered before its response | It misses a task that awaits something else, and a thread that is slower than the read |
| Fail a successor whose read preceded a cancellation | It cannot tell a continuation from an unrelated producer |
| Wait without a limit for all unacknowledged values | While a producer is stalled, as at the hot budget, its process could not read the stream |
| Wait only for the values so far | The task can pass another before the cancellation arrives |
| Let the cancellation arrive, and then wait up to 1 s for the values so far | Chosen. By then a cancelled producer has its pending barrier, which has no such limit |

**Fix.** Each client keeps the process's producers by stream name.

- **Python.** A read lets each producer's loop iterate 16 times. It then asks whether the task of the last value has been cancelled since. That check was added after a test showed that `fence_appends`
  did not exclude a task that was cancelled between two calls.
- **Rust.** A read waits until each earlier append is stored, or its producer has stopped. A task that is aborted during its poll on another thread could still start an append, so a producer
  yields once before its first append after a read. The runtime drops an aborted task there.

**Cost.** A read beside a running producer of its own process starts up to one append later, and 1 s later if that producer is stalled. In Python it also takes 16 iterations, and each value
costs about 0.3 µs more. Reads of other streams only look up the name, and a listing scans the names that have producers.

**What no read can cover.** A task that passes values after its cancellation, as in a `finally` block, or below more than 15 levels of tasks, looks like any running producer.
So does one whose thread is blocked for over 1 s. Such a task must be awaited.

**Tests.** The last tests of `clients/python/tests/test_cancellation.py`, and the two with `aborted` in their names in `crates/client/tests/retries.rs`.
