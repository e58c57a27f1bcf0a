# Many tails in one response

**Problem.** A browser opens six HTTP/1.1 connections to a host, and our HAProxy file prefers that version. A page with six tails could therefore send no further
request. A backend that follows a thousand streams needed a thousand connections, or HTTP/2 to the node.

**Decision** (abfe8fcd, daaf7797). `POST /v1/read?live=sse` carries up to 1,000 items. Each is an ordinary `Tail` with its `TailReader`, so subscriptions, TTL holds, the page cache
and the budgets are those of a single SSE response. The new parts are the event format and the order in which items write.

## Events

| Option | Result |
|---|---|
| The protocol's `data` and `control` events, with an index | Not built. A large data event stays open while its next page is read, so one cold item would stall all others |
| Buffer each JSON message until it is complete | Not built. A thousand items could hold 8 GB, and one event would occupy the connection for 8 MiB |
| Cut JSON messages wherever a page ends | Not built. Every client that replays would have to join parts, also for messages of 100 bytes |
| **Complete events of about 16 KiB; a message of up to 64 KiB is held, and a larger one is sent in parts** | Held bytes count against the budget of live reads. If that is exhausted, the message is sent in parts too |

## Order

Each item has a waker of its own, so idle items cost nothing. Woken items write first, then those at their tails, then those that are a little behind. Those that are over
64 KiB behind write only in the connection's bulk turns.

The first design had only two queues, for bulk items and for all others. Reading it again showed that a live item returns to its queue after each event, and would wait there behind up
to a thousand small backlogs. So the items that catch up have a third queue.

## Retries

An item that gets 503 ends, and the others continue. Repeating the whole request would be simpler for a client, but a stream in a store outage would then restart all
others once a second, and a large message on a slow link might never complete. The Rust and Python clients send a further request for the failed items, and merge their requests once
they have four too many. The node does not retry by itself, because another node may reach the leader.

## Resuming inside a message

At first, each response sent an incomplete message again from its start. An independent tester (a model) never received a message of 8 MiB at 0.8 MB/s
with a rotation of 3 s. Letting the node finish the message before it ends a response, as a `GET` does, would cover rotations, but not a cut connection or a
browser that replaces its request. An item therefore takes `partial_bytes`. An incomplete array has one byte for each stored byte, so the node only adds that
number to the offset, and keeps no state.

## Latency

`cargo run -p tailwater-client --example many_tails -- URL MODE 200 2000 8 [STREAM]` sends 2,000 uneven appends a second to 200 streams, and checks each record. Three nodes of the
`dev` profile shared three cores, and the client had one. Other work kept the machine's load at 30 to 50 on 32 cores. The replayed stream had 400 MB, all in a store with a
median latency of 20 ms, and arrived at about 70 MB/s.

| Runs | Shared p99 | Separate p99 | Ratio in each pair |
|---|---|---|---|
| Alternating, 5 pairs | 5.3-10.3 ms | 6.1-13.9 ms | 0.71-1.28 |
| Alternating beside the replay, 15 pairs | 7.0-25 ms, and once 1,080 ms | 6.4-16 ms, and once 141 ms | Median 1.06; three above 1.5, at 1.8, 2.3 and 7.6 |
| At once, 6 runs | 5.8-16.5 ms | 5.9-16.6 ms | 0.99-1.00 |
| At once, with the replay in the shared response, 6 runs | 15-29 ms, and once 258 ms | 15-29 ms, and once 256 ms | 0.98-1.01 |
| The same through our HAProxy file, 3 runs | 24-45 ms | 23-43 ms | 1.02-1.04 |

The alternating runs could not separate the response's cost from the machine's noise. In the later runs, both kinds of tails received the same appends, and each spike appeared in both.

All of these used loopback. On a slow link, a live event waits for the bytes of a replay that are already in the socket buffers, which no order at the node can change. That was not measured.

**Memory.** Five responses with 1,000 cold replays each, whose client read nothing, raised a node's resident memory from 505 to 514 MB. The node had been in use, so some of its memory was free for reuse.

## Checks

Half of the harness's SSE reads without `Last-Event-ID` share a response, and each is checked like a read of its own. Two fault runs with 516 such reads had no violation. A planted bug that
dropped about one event in a hundred broke the promise `TailContinuity` six times in 10 s. The body's parser survived 8.7 million fuzz inputs.

None of those checks found that a node missed the disconnection of an HTTP/1.1 client. It still answers a `POST` whose client has shut down its sending side, so the tails
stayed open until a heartbeat failed. A stream with a TTL of 2 s showed it, by expiring 25 s or more after its reader had left. Only writes are now answered after the input has ended.

## Rules in detail

The [manual](../docs/http-api.md#many-tails-in-one-response) leaves out these details.

### Events of a shared response

The data of each event is one JSON object. Its `index` is the item's, counted from zero without blank lines.

```text
data:{"index":0,"data":"","content_type":"text/plain","next_offset":"0000000000000001_0000000000000000"}

data:{"index":0,"data":"Hello","next_offset":"0000000000000001_0000000000000005","up_to_date":true}

data:{"index":1,"status":404,"problem":{"code":"stream_not_found","detail":"the stream does not exist","status":404}}
```

| Key | Meaning |
|---|---|
| `data` | An array of whole messages for a JSON stream, a string of whole characters for a `text/*` stream, and base64 otherwise |
| `encoding` | `base64` if `data` is encoded. Invalid UTF-8 in a text stream is too, and so is everything with `?encoding=base64`. A JSON stream then yields the text of its array |
| `next_offset` | The offset at which the item resumes after this event |
| `content_type` | Only in an item's first event, whose `data` is empty and whose `next_offset` is where the item starts |
| `up_to_date` | `true` if the event has reached the stream's tail |
| `close_reason` | The stream is closed, and this is the item's last event |
| `problem` | The item has failed, with the [error](../docs/http-api.md#errors) that a `GET` would get. A deletion gives 404. `stream-start-offset` accompanies `offset_trimmed`. After a 503, request the item again once `retry-after` seconds have passed |
| `partial` | `true` if `data` is the base64 of an incomplete JSON array. Join its bytes with those of the item's next events, through the first one with a `next_offset` |

A JSON message comes in partial events only if it exceeds 64 KiB, or exceeds 1 KiB on a node that has reached its limit of live reads. So an item that is
large, cold or failing never holds up the others. Items at their tails also go before those that catch up. They still share the link's
bandwidth, so on a slow one, load long histories with separate requests.

The response ends once every item has ended. Like any SSE response, it also ends at a shutdown, a rotation, or the expiry of its token. Then request the
unfinished items again, each from its last `next_offset`. To add or remove items, replace the request in the same way. `heartbeat=` works as for a `GET`.
If partial events have followed that offset, add the number of their decoded bytes to the item as `partial_bytes`, and it continues with the next
byte. Its first event is then an empty partial one. Without `partial_bytes`, the message is sent again from its start.

Each item needs the `read` permission, renews its stream's TTL, and counts as one live read. A malformed line fails the whole request with 400, while an
invalid name or offset fails only its item. The query may not have `offset`, `tail_bytes`, `tail_messages`, `before` or `max_bytes`.

### The command line and Rust

`tailwater tail-many NAME...` follows streams [on one connection](../docs/http-api.md#many-tails-in-one-response), and prints each event as a line of JSON:

```json
{"stream":"chat/1","data":"Hello","next_offset":"0000000000000001_0000000000000005"}
{"stream":"chat/1","close_reason":"completed"}
{"stream":"chat/2","error":"the stream does not exist (HTTP 404)"}
```

`data` is an array for a JSON stream and a string for valid text. Anything else is base64, and has `"encoding":"base64"`. To continue later, pass
`--resume NAME=OFFSET` with each stream's last `next_offset`. The command ends with its last stream, and has status 1 if any has failed.

In Rust, `Client::open_tails` returns a `TailSet`, to which you can add and from which you can remove streams at any time. A stream that is unavailable
is retried in a request of its own for `retry_timeout`, so it interrupts no other.
