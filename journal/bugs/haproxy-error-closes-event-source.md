# HAProxy's own 502 or 503 closed an EventSource for good

**Found by** an independent tester (a model).

**How it showed.** While no node was reachable, a page's `EventSource` got HAProxy's error, and never reconnected.

**Cause.** An `EventSource` stops after any status but 200. Only the nodes converted retryable errors for it.

**Fix** (e590e1c). The configuration recognizes such a request as a node does, and turns 502 to 504 into an event stream without events.

**Cost.** That answer allows any origin, because HAProxy does not know `http.cors_origins`. It has no stream data.

**Tests.** "let an EventSource reconnect while no node is reachable" in `tests/official-client/haproxy.test.js` fails with the earlier configuration.
