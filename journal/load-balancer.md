# Tails behind a load balancer

An independent tester (a model) ran tails through the shipped HAProxy file, and found three faults. The earlier tests checked only that the bytes arrive.

## Events were delayed by up to 200 ms

HAProxy lets the kernel wait for a full packet. The median delivery took 107 ms with an append every 100 ms, against 3 ms directly. `option http-no-delay` removes the wait.

## A dead node's tails stayed silent for 75 s

| Option | Verdict |
|---|---|
| `on-marked-down shutdown-sessions` | Ends them in 4 s. But a node that is stopping or briefly unready is also marked down, and its appends in progress would get 502 |
| A second health check for liveness, which alone ends sessions | Doubles the server list, and two slow checks of a busy node would still cut every request. Not built |
| TCP keepalive to the nodes | Chosen: 11 s, and a live machine never fails it. With 8 s of idle time and a heartbeat every 15 s, an idle tail costs one probe for each heartbeat |
| A timeout of 25 s for SSE responses | Also chosen, because the kernel of a stopped process still answers probes |

## Tails took every connection

At the connection limit, health checks got 503, and the balancer then refused all appends.

| Option | Verdict |
|---|---|
| Limit tails to fewer than the connections | Would also limit HTTP/2 clients, whose tails share connections |
| Classify a connection when it is accepted | A proxy reuses connections for any request |
| A second port for health checks | Changes every deployment, and does nothing for producers |
| Count the connections that have carried a live read | Chosen, up to seven eighths of the limit. A connection keeps its slot, so a long-poll reader is not displaced between two polls. A refused tail closes its connection |

Beyond the limit, a connection already got a second for one refusal. It now gets its answer instead if it asks for a health check or the metrics.
With TLS, such connections were closed before the handshake, so each worker now admits 256 more.

## Rules in detail

The [manual](../docs/deployment.md#load-balancers) leaves out these details.

| Requirement | Reason |
|---|---|
| It forwards each part of a response at once | Without `option http-no-delay`, HAProxy delays an SSE event by up to 200 ms |
| It ends the responses of a dead node | An `EventSource` has no read timeout. The configuration does so after 11 s, or after 25 s if only the process hangs |
| It closes idle connections to nodes within 5 minutes | A node closes them then, and a request that is sent at that moment gets 502 |
| It forwards paths unchanged | nginx merges the slashes of `a//b` if `proxy_pass` ends in a path, and so names another stream |
| It aborts a response that a node has aborted | Otherwise a browser takes a truncated read for a complete one and skips bytes, and the official client delivers an incomplete SSE event twice |

HAProxy 2.6 aborts only over HTTP/1.1, so its configuration prefers that protocol, which limits a browser to six connections for each host name. The TypeScript client's readers [share one](../clients/typescript/README.md#connections).
It must also use HTTP/1.1 to the nodes, so each tail behind it takes one of a node's [connections](../docs/http-api.md#limits).
