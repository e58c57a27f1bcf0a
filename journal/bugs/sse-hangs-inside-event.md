# An SSE response hung inside an event

**Found by** an independent tester (a model).

**How it showed.** A JSON replay on a node that was cut off sent nothing for 70 s, not even after its rotation time.

**Cause.** Inside an event, the response polled neither its timer nor the node's policy.

**Fix** (49f826e). It polls both. Once it is to end, it is aborted if the event's next part takes 8 s to read. The same response now ends 10 s after
the cut.

**Tests.** `abort_open_event_that_cut_off_node_cannot_complete` in `crates/gateway/tests/http/flow_control.rs` fails without it.
