# `stale_read` for bytes that a live read had delivered

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program read a page, followed the stream from its end, and received another writer's `ok`. Its own `ok` or `ok, thanks` then failed with `stale_read`. Release 0.4 stored it.

**Cause.** All three clients compared the first value with the bytes after the last finite read, however much a live read had delivered since.

**Fix.** A live read advances the handle's recorded end if it starts there. One from another offset, such as a display's, changes nothing, because the program may continue from the finite read alone.

**What remains.** `tail_streams` does not advance it. Neither does another producer of the same program, so equal first values of several producers after one read can fail needlessly.

**Test.** `test_accept_value_that_repeats_live_continuation_of_read`, and its equivalents in `continuations.test.js` and `late_attempts.rs`.
