# Open: a resumed restore with `--accept-loss` can start a JSON fork inside a message

**Found by** a developer (a model), as the remainder of [the uninterrupted case](restored-fork-starts-inside-message.md).

**How it shows.** The first object of a JSON fork is lost, and the nodes crash after the restore has committed an earlier object. The fork
then starts 6,094 bytes into a message, where a read gets 400. With the crash after the restore's end, it starts at a message.

**Cause.** `MessageAligner` keeps the ends of earlier runs only in memory. An attempt that continues cannot tell a gap from a run that is
already restored, and leaves the start alone. That also holds after a change of leader or a failed attempt.

**Not fixed.** No fix was tried. It needs the stream's restored tail, because moving the start without a gap would drop bytes. An
uninterrupted restore on empty nodes gives the right start.

**Test.** `start_json_fork_at_message_after_resumed_restore` in `crates/node/tests/lifecycle/restore.rs` is expected to fail.
