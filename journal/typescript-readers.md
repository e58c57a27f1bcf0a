# The TypeScript client's kinds of read

## Problem

Every read used SSE. An independent tester (a model) found that the client therefore read nothing with React Native's `fetch`, which returns a
response only when it has ended, or through a proxy that buffers. Behind the HAProxy configuration, a browser had six tails, and then its Stop button hung.

## Decision (eedae057)

A reader is one loop over an offset. Each request may be of another kind: a catch-up page, a long-poll, its own SSE response, or a part of a shared one.

**History uses pages with `max_bytes`.** A page of 16 MiB from `paged=true` would never arrive over a link that breaks more often than that, while SSE
kept each event. So a page starts at 256 KiB, doubles up to 8 MiB while pages are fast, and shrinks to a quarter after a failure. Its length is
checked against its offsets, because [HAProxy can end an aborted body as if it were complete](bugs/haproxy-http2-ends-aborted-response.md).

**A buffering proxy is recognized by two rounds** of an SSE timeout and a successful catch-up read, which takes 5 s. One round also happens at the
end of an outage. The rounds are counted for each reader, because after an outage many readers each have one.

**A shared response is aborted before its replacement is requested.** An overlap would avoid a pause of one round trip, but needs a second connection
for each tab, and the removal of repeated bytes. A stream that fails alone is retried with catch-up reads, so that it restarts no other.

**Four tabs keep a response open, and the others poll.** The six connections belong to all tabs, so one shared response for each would block the seventh
tab. The chat example used to broadcast chunks among tabs. The client does not, because tabs can have different tokens and offsets, and a frozen tab
would stall the others.

**The chat example's sidebar follows streams, and needs no feed.** It tails each conversation and its last response, so it also sees a closure by the
writer timeout. Only a new conversation of another tab waits for the next listing, for up to 5 s.

## Measurements

Three nodes and the client in Node.js 20 shared three cores of a busy machine, over loopback. Each cell has three runs, and versions alternated.

| Whole history, ms | SSE (fe32525d) | Pages with gzip | Pages without gzip |
|---|---|---|---|
| 10 messages, 1 KB | 2-12 | 3-9 | 2-6 |
| 50,000 messages, 4.8 MB | 32-66 | 101-115 | 35-59 |
| 1,000,000 messages, 98 MB | 493-686 | 1,409-1,512 | 615-830 |
| Text, 100 MB | 599-838 | 1,587-1,709 | 379-401 |

I had expected pages to be faster than SSE. But `fetch` asks for gzip by itself, and the first version took twice as long. Readers in Node.js now
decline compression. A large JSON history is still about a fifth slower than before, because a page is requested only after the last one is parsed.

| 200 streams, 1,000 appends/s | Opening, ms | From append to delivery: p50, ms | p99, ms |
|---|---|---|---|
| `sse` | 60-114 | 4.3-4.9 | 11-15 |
| `shared` | 7-14 | 3.7-4.5 | 10-15 |
| `long-poll` | 62-74 | 5.5-7.0 | 33-43 |

With one stream, all three had a p50 of 2.9-3.4 ms.

| Operation | Small | Large |
|---|---|---|
| The last 50 messages | 2-9 ms of 10 | 3-7 ms of 1,000,000 |
| The 50 newest streams | 2-3 ms of 10 | 8 ms of 5,000 |
| `purgePrefix`, one run | 7 ms for 10 | 1.8 s for 5,000 |
| The chat page until it shows ten turns, in Chromium and Firefox behind HAProxy | 171-228 ms with 10 turns | 197-297 ms with 2,000 |

## Rules in detail

The [manual](../clients/typescript/README.md#readers) leaves out these details.

A missing stream fails with `stream_not_found`. With `waitForCreation: true`, the reader instead checks for it at least once a second, until
its `signal` aborts. The offset `"now"` then means the start of the new stream. A deletion still ends the reader with that error, and so does a missing
stream if `offset` is a saved one.

With `live: false`, a reader sends plain `GET` requests, whose answers are compressed except in Node.js. For live readers the client chooses one of three modes, or takes the option `liveReadMode`.

| Mode | Is the default | Uses |
|---|---|---|
| `shared` | In a browser | One `POST /v1/read` response for up to 1,000 readers with the same token |
| `long-poll` | If `fetch` cannot stream a response, as in React Native | A request for each chunk. A silent connection is replaced after 30 s |
| `sse` | Otherwise | One response for each reader |

- **Give a page one token for all its streams.** A `token` function must return the same string for them, so cache it until it is about to expire.
  Readers with different tokens need a connection each, and a browser opens only six to a host over HTTP/1.1.
- After a node has ended a response or refused it for overload, the next one's head gets the longest idle timeout, because a node may
  [hold the request](paced-reconnections.md#a-failure-at-full-size). A reader that has had events repeats a request three times before it suspects a proxy.
- A shared response is replaced when a reader starts or is aborted, which delays the others by one round trip. A reader that is 4 MiB behind
  leaves it until its consumer has caught up.
- The tabs of an origin keep four shared responses open. The tab that has the focus takes the place of another when it connects or polls. Further requests poll each second.
  That needs Web Locks, which browsers offer to HTTPS pages and to `localhost`.
- The readers of a shared response get one random delay after its failure, and none if one of them is active. With a delay each, 50 idle readers would
  replace the response up to 50 times.
- A node of release 0.4 refuses `Stream-Resume-Ticket` in a preflight, which a page sees as a network error. After a rollback, a page would send its ticket
  forever, so a browser omits it from every third unanswered request, and forgets it if that response has none.
- If a proxy withholds events, the client notices that within about 8 s, and uses `long-poll` for the next five minutes.
