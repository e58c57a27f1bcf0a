# One unreadable heartbeat stopped all uploads

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** While the store failed each HEAD of the last heartbeat, no upload was committed.

**Cause.** The [check after each upload](rollback-without-coordinator.md) returned that error, although it needs only the object's name.

**Fix** (793d6fe). After a failed HEAD, the node lists the heartbeats.

**Cost.** One listing for each failed HEAD, also in an outage of the store.

**Test.** `upload_while_heartbeat_is_unreadable` in `crates/node/tests/lifecycle/ownership/rollback.rs` fails without the fix.
