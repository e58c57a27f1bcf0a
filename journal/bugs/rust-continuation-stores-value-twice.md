# Continuing after a failed Rust producer could store a value twice

**Found by** an independent tester (a model) in the Python client. The Rust client documented the same continuation. It stayed open after a `tailwater append` that is killed or stays cut off, until [the barrier](dead-producer-cannot-be-fenced.md) (ab445e6d). The rest of this file predates that.

**How it showed.** An append timed out. The program read the stream, and continued with a new producer. The abandoned attempt arrived afterwards: `one two three two `.

**Cause.** A read does not settle an unanswered append, and a producer with another ID does not fence it.

**Fix** (88bca0c in the server, 33b8374 in the client). `Producer-Fence` ends an epoch without bytes. A dropped producer with an unanswered append is fenced in the
background, and before any read of its stream in the process.

A producer that still exists cannot be fenced, because `retry_append` must keep working, and after a fence it could not learn which appends are stored. A read sends
its unanswered appends again instead. An append that is known to be refused is never sent by a read.

**Cost.** A read after such a failure waits for a write, and fails while writes do.

**Not covered.**

- Another process can settle only a producer whose ID it knows: since 612bcf1, a flush before the first append fences the earlier epochs. If `tailwater append` could not fence its append, close the stream.
- At first, a client without a common endpoint [did not always settle the producer](rust-write-resent-to-later-stream.md).

**Tests.** `store_no_append_of_a_failed_producer_after_a_read` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix, and
`fence_an_epoch_without_using_the_next_one` in `incarnations.rs` against de4f570.
`fence_earlier_epochs_with_a_flush` fails if the flush sends no fence.
"a continuation after a failed append command stores no value twice" in `clients/typescript/test/dead-producers.test.js` is expected to fail.
