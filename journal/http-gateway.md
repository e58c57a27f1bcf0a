# The HTTP gateway

Every append costs one POST and at least one SSE event, and a node holds many idle tails. The choices below were
reasoned about, not compared by measurement, unless a number is given.

## Where the JSON separator goes

A read of a JSON stream must refuse an offset inside a message.

- **After each message** was the first plan. Checking an offset then needs the byte before it. That byte can be
  trimmed, or cold while the offset is at the tail, so opening a tail would depend on the object store.
- **Before each message** (chosen). The first byte read proves the boundary, and the tail always is one. The cost: a
  chunk that ends before the tail cannot show that its last message is complete, so SSE holds that message until
  the next chunk. Live chunks end at the tail and are never delayed.

## Sharing SSE frames

A control event contains a cursor, which can differ between readers.

- Caching only the data event costs every reader an allocation and a copy, also a stream's only reader.
- Caching the whole frame (chosen) costs a comparison of the cursor's digits. Only a reader with another cursor copies.

Both events carry `id:`. With an ID on the control event alone, a cut between the two makes `EventSource` repeat bytes.

## Timeouts

This section and the next describe the first version, on hyper. [http-connections.md](http-connections.md) has its
replacement, which keeps the periodic timer and the task for large reads.

hyper's header timeout arms a timer for each request. Instead, each connection has one periodic timer that inspects
flags set by the socket wrapper, at the price of a timeout that varies between 30 and 45 s. A body gets a timer only
if it has not arrived with its head. An SSE response has one timer, which events do not reset, so heartbeats are also
sent on busy streams.

A body is not polled while its HTTP/2 stream has no flow-control window, so it cannot time itself out. Large reads
therefore run in a task that owns the pages and hands out 64 KiB copies. Slices would avoid the copy, but one blocked
slice keeps a whole page alive.

Memory for reads is reserved after the first page arrives. Reserving before would let reads that wait for a stalled
object store use up the budget of hot reads.

## Measurements

Release build, one thread that runs the gateway, the router and the state machine, without replication or disk. A
Node.js client on loopback, on a shared 32-core machine with a load average near 19, so CPU times are rough.

| What | Result |
|---|---|
| Resident memory per idle SSE tail, HTTP/1.1, 10,000 tails on one stream | 14.4 KB |
| The same over HTTP/2, 2,000 tails per connection | 2.9 KB |
| CPU per 300-byte producer append with its SSE delivery, HTTP/1.1, 64 streams, two runs | 9.2 and 9.8 µs user; 16.7 and 17.7 µs system |

The user-space profile is flat: `memmove` has 7%, and no other symbol has 5%. System time is the larger part. Idle
HTTP/1.1 tails still hold hyper's buffers; moving them to bare sockets has not been tried. Parsing and framing use no
hyper types, so that only `transport` has to change for it.
