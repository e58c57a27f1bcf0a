# With `http.long_poll_timeout` above 30 s, `tailwater tail` failed on an idle stream

**Found by** an independent tester (a model), with real processes.

**How it showed.** With a setting of 60 s, the command exited with "no endpoint is available". TypeScript's mode `long-poll` marked healthy endpoints as failed.

**Cause.** The clients assumed the default of 20 s, and took a longer wait for a dead connection.

**Fix.** A long-poll now honors `heartbeat`, the parameter with which a reader already limits the silence of SSE, and both clients send it. A limit on the setting would have broken
existing configurations. An announcement by the node would have delayed the detection of a dead connection by the operator's value. Python does not use long-polls.

**Cost.** An idle tail polls every 15 s instead of every 20 s. Nodes before release 0.4 ignore the parameter.

**Tests.** `end_long_poll_after_heartbeat_seconds` in `crates/gateway/tests/http/live.rs`. `crates/client/tests/retries.rs` checks the query.
