# Client libraries

**Problem.** The official TypeScript producer does not retry a 503, and its `flush` reported success with one of five
batches stored. Its reader throws at a cut socket. The official Python package has no producer, closure or base64.
A chat product needs both to survive the loss of a node.

The choices below were reasoned about and tested for correctness. None was benchmarked.

| Question | Options | Choice |
|---|---|---|
| Base | Wrap the official clients; use `fetch` and httpx directly | Directly. Retries, sequencing and reconnection are the parts to replace, and little else would remain |
| Read protocol | Long-poll; catch-up and then SSE; SSE only | SSE only. Long-poll costs a round trip per chunk, and in a browser a preflight for each new URL. A cut catch-up page of 16 MiB makes no progress. Heartbeats reveal a silent connection |
| Text | Text events; base64 events | Base64, for a third more bytes. Text events turn CR into LF. The client holds back a split character and rewinds the offset that it reports |
| Blocking Python | A second implementation; the asyncio one in a thread | A thread. The logic exists once, and submitted values are sent while the caller waits for its model |
| Named producers | Replay from sequence 0; require a new epoch | A new epoch. Merging depends on timing, so a replayed sequence number can carry other bytes, which the server would acknowledge as a duplicate |

**Detecting a reused epoch.** A 204 for a first attempt looks like proof, but browsers and proxies resend requests too.
The producer instead sends one request with the largest sequence number, and reads the expected one from the refusal.
The server holds that request for 1 s, so only named producers send it.

**What failed.** The first version checked the epoch only before an append. A producer that reused an epoch and called
`close` at once received the duplicate's 204, and reported a closure that had not happened. `close` now requires
`Stream-Closed` in that answer.

## Rules in detail

The [manual](../docs/clients.md) leaves out these details.

### Official clients

The official Durable Streams clients work unmodified, but their producers do not retry a 503, and their readers stop at
a cut socket. `@durable-streams/proxy` works, although one of its tests expects a refusal of `offset=0`, which is a byte position here.
`y-durable-streams` adds one to offsets, against the protocol, and so cannot load a compacted document.

### The command line and Rust

`append` splits its input into appends of up to 1 MiB. After a failure a prefix may be stored, and the error names the
last acknowledged offset. After a failure, SIGHUP, SIGINT or SIGTERM, the command fences its unanswered append for up to 5 s, so that a later
read shows all that it has stored. If it warns that it could not, or is killed, use `read --fence` before you continue the stream.
`append --close` fails if its stream was deleted, or closed as `cancelled` or `failed`. On a JSON stream, each top-level input value is one message, and reads end each message with a
newline.

A request goes to the stream's [leader](../docs/http-api.md#routing) if that is an endpoint or matches `--allow-host`. Clients avoid an
endpoint that is unready or silent for about 250 ms, or for 700 ms if the route map names it, and then prefer the leader's [peers](../docs/http-api.md#routing). They retry connection errors, 408, 429, 500 (except
`storage_corrupt`), 502-504, 520-522 and 524 on other endpoints for `--retry-timeout`, unless no endpoint has ever
connected.

One trailing slash of a name is ignored, so a listing returns the stored name `a/` as `a//`, which addresses it.

Every write names its [incarnation](../docs/http-api.md#incarnations), so a late attempt cannot change a later stream of that name.
Each creation, closure, trim and deletion takes one more round trip for the lookup, and applies to the stream that it finds.
A creation fails with `stale_creation_token` if a stream of its name may have been created and deleted since the lookup, as when
its group has meanwhile removed [more streams than it remembers](../docs/http-api.md#incarnations). Repeat it if the stream should still exist.
A producer never moves to a later stream, and fails with
`stream_recreated`; `Producer::new` takes the incarnation that its handle has last seen.

A Rust `Client` batches concurrent appends of up to 64 KiB, which wait for the node's previous response:
at most 20 ms, or 2 ms once they amount to 8 KiB. Its tails use long-poll. For more
throughput, pipeline with `Producer::submit_bytes`, concentrate streams on few leaders with
`Client::choose_stream_name`, and let tails share a connection with `ClientConfig::uses_http2`.

### Reused names in TypeScript and Python

| Case | Result |
|---|---|
| The stream was deleted and created again before the call's lookup | The call applies to the new stream |
| The same, after the lookup | The call fails with `stream_recreated`, or as a deletion succeeds, and leaves the new stream unchanged |
| A producer's stream is deleted and created again | That producer fails with `stream_recreated` |
| A stream of that name was created and deleted since a creation's lookup, or the cluster was recovered | The creation fails with `stale_creation_token` |

A creation, closure, trim or deletion starts with a lookup: a `HEAD` request, which any token for the stream allows. So does a producer, when it is made,
except for the first one after its handle's creation or fork, which belongs to that incarnation.

One trailing slash of a name is ignored, so `listStreams` returns the stored name `a/` as `a//`, which
addresses it in `getStream`.
