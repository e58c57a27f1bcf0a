# A Python producer that was cancelled in a `with` block stored values twice

**Found by** an independent tester (a model), with real processes. Release 0.3 has the bug too.

**How it showed.** A program cancelled the writing task without awaiting it, or through a cancel scope of anyio. It then read the stream and appended the missing text.
Over two thirds of the streams had a value twice.

**Cause.** Leaving the block removed the pending barrier, on the wrong assumption that nobody continues a stream that is being closed. The flush and the closure run in the background,
and the reader cannot see them.

**Fix.** The barrier stays, and a cancellation of the block's exit registers one too. A read [waits for the values](read-fails-running-python-producer.md), so it no longer discards them.

**Cost.** That wait. The closure can still follow the read. The successor then gets `stream_closed`, and no value is stored twice.

**Test.** `test_read_waits_for_values_of_cancelled_block` in `test_cancellation.py`.
