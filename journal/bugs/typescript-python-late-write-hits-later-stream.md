# An abandoned TypeScript or Python request changed a later stream of its name

**Found by** independent testers (models), on real processes.

**How it showed.** A node paused for 2.4 s (30 s for a deletion) with a request in its socket. The client repeated the request elsewhere, deleted the
stream and created it again. The node then deleted, trimmed, closed or appended to the new stream, or revived the deleted one. Without any fault, a
producer of the old stream wrote into the new one, and with a fixed identity displaced an acknowledged append.

**Cause.** A request named only its stream. No timeout bounds the time for which a node or a kernel holds an attempt.

**Fix** (0f9b386, 2276154; the server's conditions are 88bca0c).

- Every write names an incarnation, which the handle has from a creation, from metadata or from a lookup. A creation or fork has a creation token.
- A producer never changes its incarnation once it has one. `delete` first lets the client's earlier producers get theirs.
- A cached incarnation that got a 410 was at first looked up again. That [was unsafe](hidden-retry-changes-second-incarnation.md), so each call now starts with a lookup.

**Cost.** One `HEAD` before each creation, closure, trim and deletion, and for most producers. A call with an unanswered attempt can
fail with `stream_recreated`. Throughput was not measured again.

**A failed attempt.** In 0f9b386 every producer could look its name up again. A second tester paused a node for 100 ms after `create`, and the
producer wrote into the replacement. Since 2276154 the first producer after a creation keeps that incarnation. Any other producer belongs to the
incarnation that its first request finds: its construction sends nothing synchronously, so no client can tell whether a replacement came just before
or just after it.

The same holds for a `delete`, `close` or `trim` whose first request waits in a node while another client replaces the stream. It then applies to the
replacement, which is linearizable, because the calls overlap. The lookup cannot prevent that, since it is the request that waits.

**Tests.** The cases of late writes, creations and retried deletions in `clients/typescript/test/incarnations.test.js` and
`clients/python/tests/test_incarnations.py` fail with the earlier clients. The testers' scripts pass with a pause, a lost response, packet loss and
HAProxy.
