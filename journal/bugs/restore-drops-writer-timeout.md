# A restore dropped the writer timeout

**Found by** an independent tester (a model).

**How it showed.** A restored stream had no `Stream-Writer-Timeout`, so its metadata differed, and the `PUT` with its original settings got 409.

**Cause.** The descriptor in a segment did not have the timeout, because a restore closes every stream.

**Fix.** From cluster version 6 on, it ends with the timeout. A stream that was last written before that version still loses it.

**Test.** `keep_writer_timeout_through_a_restore` in `crates/cli/tests/cluster/metadata.rs`, and the golden log.
