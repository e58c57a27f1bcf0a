# A Rust task gets `stale_read` again after its read

**Status: fixed in ab445e6d.** The [barrier](../append-barrier.md) has replaced `stale_read`.
The rest of this file describes the code and the tests before that commit.

**Found by** an independent tester (a model).

**How it showed.** Two tasks read before the copy of a refused append was stored. The first got `stale_read`, and read again. The second then got `stale_read`, and so did the next producer of the first.

**Cause.** Since c17948cf, the record outlasts the first read, and each `stale_read` clears `has_later_read` for all tasks.

**Fix.** None has been tried.

**Test.** `append_after_a_read_and_another_tasks_stale_read` in `crates/cli/tests/cluster/late_attempts.rs` is expected to fail. `append_after_a_read_that_includes_the_copy` passes.
