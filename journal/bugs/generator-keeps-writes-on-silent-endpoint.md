# The load generator kept writes on a silent endpoint

**Found by** a developer (a model), when `leave_silent_leader_before_request_timeout` failed on a loaded machine.

**How it showed.** After a stall of the machine of about 300 ms, 22 writes stayed unanswered until the drain timeout.

**Cause.** By the code, writes left an endpoint only at the moment of its suspension, and only if another was available. A stall suspends all endpoints.

**Fix** (6c501a3). When an endpoint becomes available again, the writes of the unavailable ones are retried. The server is unchanged.

**Test.** `leave_silent_leader_when_another_endpoint_returns` in `tools/bench` fails without the fix.
