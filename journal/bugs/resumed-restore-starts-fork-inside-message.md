# A resumed restore with `--accept-loss` started a JSON fork inside a message

**Found by** a developer (a model), as the remainder of [the uninterrupted case](restored-fork-starts-inside-message.md).

**How it showed.** The first object of a JSON fork is lost, and the nodes crash after the restore has committed an earlier object. The fork
then started 6,094 bytes into a message, where a read gets 400. A restore of the restored cluster did the same without any crash.

**Cause.** The ends of earlier runs were only in the leader's memory, and only a plan with missing segments used them. An inherited gap is not missing.

**Fix** (fcd4af9). For a JSON run that starts inside a message, the leader asks the restored rows whether the stream has the byte before it.

**Cost.** The restore waits for a checkpoint before each such run. Only the copy of a fork that spans two objects has one.

**Tests.** `start_json_fork_at_message_after_resumed_restore` and `start_json_fork_at_message_after_inherited_loss` in
`crates/node/tests/lifecycle/restore.rs` fail without the fix.
