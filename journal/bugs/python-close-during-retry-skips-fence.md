# Closing the Python client during a retry skipped the fence

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** After `close()`, a delayed attempt was stored behind another process's read, so that a continuation repeats it. The tester's script is lost; the test is a reconstruction.

**Cause.** A retry that began during `close` started a task after the others were cancelled. It failed its append only after the final fences were sent.

**Fix** (4d36eac). `close` first fails the waiting appends, and a closed client fails a retry at once. The TypeScript and Rust clients have no `close`; by reading, their abort and drop register the fence synchronously.

**Cost.** None known.

**Test.** `test_fence_append_when_client_closes_during_retry` in `clients/python/tests/test_incarnations.py`. Two of its 16 cases fail without the fix.
