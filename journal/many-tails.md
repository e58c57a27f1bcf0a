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
