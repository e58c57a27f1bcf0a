# Requests for /readyz, without a token, exhausted memory and stalled appends

**Found by** an independent tester (a model), on real processes.

**How it showed.** For 5 s, 20 HTTP/2 connections to each node sent up to 10,000 `GET /readyz` each. With 3,072 groups and a budget of 256 MiB,
a node peaked at 1,364-1,948 MiB. After the sender had left, appends took up to 14 s. `/metrics` did the same with a token.

**Cause.** Each administrative request was a task on the service runtime, so that a disconnect could not interrupt a change. No budget covered
those tasks, and each `/readyz` made every worker summarize all its replicas.

**Fix** (a262f224). Requests for `/readyz`, `/metrics`, `/v1/cluster/status` and `/v1/cluster/top` wait in their connection for one shared computation. It starts
after they have arrived, so no answer is stale, and at least 25 ms after the previous one has ended. A cache with a lifetime would have kept a stopping node ready.
Eight other administrative requests run at a time. Those that only read end with their client, and a change continues.
A starting node also limits each connection's buffers, and collects no body of a health check.

The tester's script then measured 163 MiB, as for `/healthz`, and no append above 0.1 s.

**Cost.** Two consecutive requests for one report are at least 25 ms apart. A ninth command waits for up to 5 s, and then gets 503.

**Tests.** `share_only_a_computation_that_starts_after_the_request` in `crates/server`, and `bound_memory_and_serve_other_clients_in_a_flood_of_every_route` in `crates/cli`.
In the latter, release 0.3 runs out of file descriptors, because each request for the status calls the other nodes.
