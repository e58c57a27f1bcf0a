# A cancelled Python append was stored after the next read

**Found by** an independent tester (a model), with real processes.

**How it showed.** `asyncio.timeout` cancelled an `append` that a proxy had delayed. The application read the stream and appended the missing text, as the manual says.
The stream ended as `Hello world world`, even with `fence_appends()` before the read.

**Cause.** A cancellation ended only the caller's wait. The append went on, registered no barrier, and adopted the index of any barrier that it met.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| A cancellation fails the producer | It breaks `wait_for(producer.flush(), 1)` in a loop, and a cancelled `with` block would no longer store what was submitted |
| A read waits for the cancelled values | The read takes up to 60 s at the hot budget, and forever if the producer's event loop has ended. A barrier from another process would still be adopted |
| A read waits for every submitted value | It also covers a dropped producer, but each read of a stream would wait for its running producer |
| A pending barrier until the values are acknowledged | Chosen. It is the manual's rule, and costs nothing unless a read comes first |

**Fix.** The cancellation of a call registers a pending barrier, which is not sent in the background. Until the values so far are acknowledged, the producer adopts no index.
A producer that has no incarnation yet has sent nothing, so a read excludes it by removing its entry. Leaving a `with` block unregisters the barrier, because the stream is about
to be closed. The first version did not, and an existing test showed that a tail in the same process then discarded the block's last value.

Two later bugs changed this fix: [a read failed a running producer](read-fails-running-python-producer.md), and
[a cancelled block still stored values twice](python-cancelled-block-stored-twice.md).

**Cost.** If a read or a barrier comes before the acknowledgement, the producer fails with `producer_cancelled`. Each read yields to the event loop once more.

**Tests.** `clients/python/tests/test_cancellation.py`, and the driver `python-tasks` in `tests/producers`.
