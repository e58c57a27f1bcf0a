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

## Rules in detail

The [manual](../docs/http-api.md) leaves out these details.

### Names and offsets

A stream is at `/v1/stream/{name}` or `/v1/streams/{name}`. Its name is percent-decoded UTF-8 and may contain `/`. One
trailing slash is ignored.

Some proxies merge the slashes of a name like `a//b`, which then addresses another stream. To detect that, send the number of the name's
slash-separated segments, here 3, in `Stream-Name-Segments`. Our clients do so for every name that such a proxy would change.

An offset token is `<16-digit incarnation>_<16-digit byte position>`. Each creation of a name is a new incarnation, and
zero means the current one. `offset=` takes a token, a decimal byte position, `now` for the tail, or `-1` for the first
retained byte, which `Stream-Start-Offset` reports.

### Request headers

| Request header | Meaning |
|---|---|
| `Content-Type` | Fixed at creation, by default `application/octet-stream`. Appends must match it, ignoring case and parameters |
| `Stream-Closed: true` | Closes the stream after the body |
| `Stream-TTL` | On `PUT`: expires after this many seconds without a read, write, trim or fork. A read counts until its last byte is sent, [or for 25 s after its node loses the cluster](../docs/tiering.md#retention). `HEAD` does not count |
| `Stream-Expires-At` | On `PUT`, instead of a TTL: expires at an RFC 3339 time |
| `Stream-Seq` | Must be bytewise greater than the stream's previous one |
| `Producer-Id`, `Producer-Epoch`, `Producer-Seq` | Together, they deduplicate retries |
| `Stream-Close-Reason` | Extension: `completed` (default), `cancelled` or `failed`, which readers receive |
| `Stream-Writer-Timeout` | Extension, on `PUT`: closes the stream as `failed` after this many seconds without an append, up to 6 s late |
| `Stream-Keep-Alive: true` | Extension, on an otherwise empty `POST`: restarts the writer timeout, TTL and [retention](../docs/tiering.md#retention). With `Producer-Id` and `Producer-Epoch`, it gets 403 if that epoch is fenced, and otherwise reports the epoch's next sequence number in `Producer-Expected-Seq` |
| `If-Match`, `If-None-Match` | Checked atomically with `PUT`, `POST` or `DELETE`; refused on a `PATCH`, fork, trim, purge, fence, barrier, producer's keep-alive or batch |

The `ETag` of a `HEAD` or an up-to-date read matches until the next append, closure or re-creation, also with the prefix `W/` that a compressing proxy adds. A producer's retry
of a stored append succeeds whatever its condition.

Appends may be pipelined: one that overtakes its predecessor waits up to 1 s for it, or 2.5 s on a [busy connection](../docs/http-api.md#overload). On a producer's other 409s,
`Producer-Expected-Seq` equals `Producer-Received-Seq`, so that the official clients do not resend. A closing request with the
tuple of an earlier append of a closed stream gets 409 `stream_closed`.

### Incarnation conditions

`HEAD ?incarnation=true` is the *lookup*. It answers 204 with `Stream-Creation-Token`, and with `Stream-Incarnation` if the
stream exists or is soft-deleted. A successful `HEAD`, `PUT` or trim also has `Stream-Incarnation`. Both values are opaque.
The lookup and a plain `HEAD` name the cluster in `Stream-Cluster`, because incarnations of different clusters can be equal.
A caching proxy may forward a `HEAD` as a `GET`. So `GET ?incarnation=true` is also the lookup, and `GET ?metadata=true` is answered like a plain `HEAD`.

| Request header | On | Effect |
|---|---|---|
| `Stream-Incarnation` | `POST`, `PATCH`, batch item, trim, `DELETE`, purge | Any other incarnation answers 410 `stream_recreated` |
| `Stream-Creation-Token` | `PUT`, fork | Creates only if no stream of that name was deleted or has expired since the lookup; else 412 `stale_creation_token`. If the name was free then, a stream that has been closed since still answers 200 |
| `Stream-Source-Incarnation` | Fork | Any other incarnation of the source answers 410 `stream_recreated` |
| `Producer-Fence: true` | Empty `POST` with `Producer-Id` and `Producer-Epoch` | After its 204, nothing more is stored from that epoch or an earlier one. The next epoch remains unused |

A token also becomes stale through a stream of its name that had expired before the lookup, and through a forced recovery. Other names'
removals can make it stale only after `tiering.compaction_interval`, once [erasure](../docs/tiering.md#erasure) has purged their records. After a 412, look up
again and repeat the `PUT`, unless the name is free and an earlier attempt has an unknown outcome.

### Batches

`POST /v1/batch` carries appends to many streams. Each item is a line of JSON followed by `length` bytes. `stream` is
the unencoded name as a listing shows it, so a trailing slash counts. The other keys are `POST` headers in lower case.

A batch is not atomic, and items for one stream keep their order only with consecutive `producer-seq`. An item without a
line has an unknown outcome. A 400, 413 or 503 for the whole batch stores nothing.

### Reads

**Catch-up.** A plain `GET` streams every byte up to the tail. With `paged=true`, and in a long-poll, a response ends
after about 16 MiB, between characters or JSON messages; use it if you buffer responses. Continue from
`Stream-Next-Offset` until `Stream-Up-To-Date: true`. `Stream-Closed: true` marks the end. A response that cannot be
completed is aborted short of its `Content-Length` or its last chunk. Reads are `private, no-cache` with an `ETag`; `HEAD`, `offset=now`
and errors are `no-store`.

- The last event of a closed stream has `streamClosed` and `closeReason`. After any other end, such as a shutdown or
  `http.sse_rotation_interval`, reconnect from the last `streamNextOffset`.
- A response stays open across leader changes. It ends once its node has found no leader for the stream for 20 s, and after a recovery that shortens the
  stream. It ends after a complete event, and is aborted if the rest of that event cannot be read.
- `Last-Event-ID` overrides `offset`, so an `EventSource` resumes exactly. Call its `close()` on `streamClosed`.
- A 503 would stop an `EventSource` permanently, so it gets an empty 200 and reconnects after 1 s. It is recognized by
  `Accept: text/event-stream` together with `Cache-Control`, `Last-Event-ID` or `Sec-Fetch-Mode`.
- A comment is sent every 15 s, or every `heartbeat=` seconds (1 to 15), as `Stream-Heartbeat-Interval` confirms.
- `text/*` streams arrive as whole characters, with CR and CRLF turned into LF, so a CR at the tail waits for the next
  byte. A response ends before invalid UTF-8, except for an `EventSource`, which [gets U+FFFD](bugs/event-source-shows-base64.md).
- Base64 is used with `encoding=base64`, for types other than text and JSON, and when a response starts at invalid
  UTF-8. `Stream-SSE-Data-Encoding` announces it.

### Inspection

`GET /v1/inspect/{name}` answers with JSON for diagnosis, also for a soft-deleted stream or an incomplete fork.

| Field | Meaning |
|---|---|
| `stream`, `state`, `last_append_at` | A listing's name, type, offsets, closure and timeouts; `open`, `closed`, `copying` or `soft_deleted`; the time of the last change, plus the [outages](../docs/tiering.md#retention) since |
| `group`, `leader`, `voters` | The Raft group and its node IDs |
| `hot_range`, `cold_range` | The byte positions on the leader's node, and in the bucket. They can overlap |
| `producers` | ID, epoch and last sequence number, for up to 1,024 producers |
| `readers` | The nodes that subscribe for live readers, with their subscribed worker threads. Readers are not counted singly |
| `forked_from`, `fork_count` | The source and fork offset; the number of direct forks |
