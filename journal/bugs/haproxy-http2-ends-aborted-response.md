# Behind HAProxy with TLS, a browser skips or repeats bytes

**Found by** an independent tester (a model), with Chromium and real processes. The configuration of de4f570 shows it too.

**How it showed.** The official client tailed a stream over SSE through `deploy/haproxy/haproxy.cfg` with its TLS options, and was behind. After `kill -9` of its node,
it delivered 30,054,823 bytes of a stream of 30,000,000, without an error, in 3 of 3 runs. A plain `fetch` of 60,000,000 bytes, in Chromium or Firefox, resolved with
6 to 47 MB and the stream's last offset, after a kill, a SIGTERM or a stall of the store, in 6 of 6 runs.

**Cause.** On an HTTP/2 frontend, HAProxy 2.6.12 ends an incomplete response with `END_STREAM`. The official client takes the incomplete event of a complete
response for data, and reconnects at its last offset. Tailwater's clients and `EventSource` ignore such an event. Over HTTP/2, the browsers do not compare a body with its `Content-Length`.

**Fix** (615e3d8). The TLS options list HTTP/1.1 first, so a client that offers both protocols gets it, and HAProxy closes its connection. A client that offered only HTTP/2 still
got that, so the configuration now offers only HTTP/1.1, and has `option disable-h2-upgrade` against HTTP/2 without negotiation. No later HAProxy was available, so the configuration makes no exception for one. A dead node cannot mark its own incomplete event.

**Cost.** A browser opens at most six connections to the load balancer, and a client that has only HTTP/2 must connect to the nodes.

**Test.** `abort a browser's event stream over TLS when its node dies` in `tests/official-client/haproxy.test.js` failed with the earlier options, and also checks that HTTP/2 is refused. With the fix, both of the tester's scripts
get an error instead, the second one in five variants.
