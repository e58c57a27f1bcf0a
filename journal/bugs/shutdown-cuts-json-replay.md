# A shutdown cut a JSON replay inside an event

**Found by** an independent tester (a model).

**How it showed.** After SIGTERM, a reader received 63 more events and then a cut connection.

**Cause.** Nearly every part ended one event and opened the next, and only a rotation prevented that.

**Fix** (49f826e). A drain, and a node that gives up its tails, make the open event the last one.

**Tests.** `end_replay_after_open_event_when_node_gives_up_its_tails` in `crates/gateway/tests/http/flow_control.rs` fails without it.
