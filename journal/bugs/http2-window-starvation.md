# One response took the whole HTTP/2 connection window

**Found by** an independent tester (a model).

**How it showed.** On a slow link, 8 of 20 responses were reset as stalled while the client read without a pause.

**Cause.** The first blocked response used each increment, and was first again. The others' wait counted as their client's stall.

**Fix** (a8d9413). The response that has waited longest goes first. A wait for the connection's window is no stall while other responses advance.

**Tests.** `give_connection_window_to_blocked_responses_in_turn` in `crates/http/tests/sessions/http2.rs` and
`keep_responses_that_wait_for_the_window_of_an_advancing_connection` in `crates/gateway/tests/http/flow_control.rs` fail without it.
