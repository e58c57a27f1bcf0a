# After an accepted loss, a JSON fork started inside a message

**Found by** an independent tester (a model), on real processes.

**How it showed.** A read from the start got 400 `offset_inside_message`.

**Cause.** A fork copies pages, so its objects can end inside a message. The restore put the start at the first byte after the gap.

**Fix** (4428160). The leader moves that start to the next message in the proposed run.

**What remained.** [A resumed restore](resumed-restore-starts-fork-inside-message.md) left the start alone.

**Tests.** `start_json_fork_at_message_after_accepted_loss` in `crates/node/tests/lifecycle/restore.rs` fails without the fix.
