# One stalled reader behind HAProxy blocked other requests

**Found by** an independent tester (a model).

**How it showed.** One phone went offline during a response. Other clients' tails and appends froze for 57-70 s; with 20 such phones, all 60 other
tails did.

**Cause.** HAProxy 2.6 stops reading a whole HTTP/2 connection while one stream's buffer is full, and the configuration shared those connections.

**Fix** (c7893ab, 64b4891). HAProxy uses HTTP/1.1 to the nodes. The first attempt kept HTTP/2 with `http-reuse safe`. That separates clients, but a
second tester showed that the requests of one HTTP/2 client still block each other.

**Cost.** Each request in progress takes a connection to a node. A node therefore sees only quiet connections, and cannot shed a busy client behind
HAProxy before a light one. Throughput was not measured.

**Tests.** "answer other clients while a reader does not read its socket" in `tests/official-client/haproxy.test.js` fails with both earlier
configurations. With 20 offline readers, 0 of 60 tails and 0 of 341 appends stalled.
