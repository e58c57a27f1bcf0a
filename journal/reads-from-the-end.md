# Reads from the end, and their compression

## The problem

Opening a conversation of 200 turns downloaded 5.3 MB, although a page shows its last few messages. A client could not guess an offset,
because one inside a JSON message is refused. The goal was that the last 50 messages of a cold 1 GiB stream cost at most twice what they cost in a short one.

## Finding the start

| Option | Result |
|---|---|
| An index of message counts in each extent | Reasoned about. It changes the formats of rows and objects, and old data lacks it |
| A backward scan on the leader | Reasoned about. It saves one round trip inside the cluster, but each tier would need the scan |
| **A backward scan in the gateway, through ordinary reads** | Built in d88017e5. Each stored message starts with a separator, and a continuation byte is recognizable, so one byte shows a boundary |

The first window has 512 bytes for each requested message, and each further one is four times as large. The last window becomes the response's first page,
so 50 messages of 300 bytes take one lookup and one read of 25 KB. The same search replaced the code that ended a paged response.

- `tail_bytes` and `max_bytes` round inward, unless that would leave nothing. Otherwise paging would stop at a large message.
- A scan beyond 64 MiB is refused. Returning fewer messages would look like the start of the stream.
- A trim or a re-creation during the search restarts it, since the client has named no position that could be stale.
- The first plan was to page until `Stream-First-Offset` equals `Stream-Start-Offset`. That never ends if a trim has divided a character, so an empty page ends it too.

## Measurements

`scripts/benchmark/last_messages.py`, with one node of a development build on three cores of a busy AMD EPYC virtual machine. Each figure is the median of 15
restarts, with the worst in parentheses. The streams were read in random order, and every answer was compared.

| The last 50 messages of | GETs | Cold, store latency 30 ms | Cold, no added latency | Cached |
|---|---|---|---|---|
| 64 KiB, alone in its object | 1 | 34 ms (44) | 2.6 ms (10.7) | 0.9 ms |
| 64 KiB, in an object of 1 MiB | 2 | 70 ms (76) | 3.8 ms (9.1) | 0.9 ms |
| 1 GiB | 2 | 67 ms (78) | 3.7 ms (13.4) | 0.9 ms |

The stream's length costs nothing. The factor of 1.96 against the first row is the footer's round trip, which a read saves if its whole object has at most 128 KiB.
An earlier run of six restarts, on a busier machine, had 69 against 35 ms, and 7.6 against 2.5 ms without added latency, where single reads varied tenfold.

## Compression

| Option | Result |
|---|---|
| One compressor for each response | Reasoned about. It holds about 300 KB for as long as its client is slow, and a download is otherwise charged 1 KB |
| Compress the whole body first | Reasoned about. It keeps `Content-Length`, but needs memory for the body |
| One zstd frame or gzip member for each part | Not tried. A decoder that stops after the first would truncate the body without an error |
| **One gzip member, whose parts are compressed independently** | Built. A response holds only a checksum, and each worker has one compressor |

In the same runs, a conversation of 5.33 MB with random words shrank to 1.97 MB. Reading it from the block cache took 70-78 ms instead of 36-37 ms,
so gzip costs about 7 ms for each MB, at level 2. A body above 64 KiB waits for the scheduler's bulk turns. Other levels, and the effect on the latency of concurrent appends, were not measured.

Browsers and Node.js request gzip by default. Live reads therefore stay uncompressed, since their readers share encoded chunks.
An answer to HTTP/1.0 stays uncompressed too. Without a length it would end with the connection, and nginx, which uses that version by default, could not see an abort.

## Checks

A model compares 1,500 random ranges of trimmed forks with the gateway's answers. The fault harness's promise `Ranges` checks them on real processes.
13,557 ranges in four runs of 75 s with 27 kinds of faults, and 3,069 in two runs with large streams, had no violation.

## Rules in detail

The [manual](../docs/http-api.md#reading-from-the-end) leaves out these details.

### Ranges

| Parameter | Meaning | With `live=` |
|---|---|---|
| `tail_messages=N` | Instead of `offset`, on a JSON stream: starts N messages before the end | Both modes |
| `tail_bytes=N` | Instead of `offset`: starts at most N bytes before the end | Both modes |
| `before=OFFSET` | Ends there instead of at the tail | No |
| `max_bytes=N` | Ends at most N bytes after the start | Long-poll |

- `tail_bytes` and `max_bytes` never divide a JSON message or a character of a `text/*` stream. If not even one fits into N bytes, the
  response has that one. N counts [offsets](../docs/http-api.md#json-streams), so the body of a JSON response is one byte longer.
- If the stream retains less than you ask for, the response starts at its first retained message or character. With zero, it starts at the end.
- `Stream-First-Offset` is the position at which the response starts, and `Stream-Start-Offset` that of the first retained byte. To page
  backward, pass the former as `before` until both are equal or the response is empty. Appends do not move such pages.
- `before` is checked like `offset`. It must not be trimmed, beyond the tail, inside a JSON message or before `offset`.
- `Stream-Up-To-Date` and `Stream-Closed` appear only if the response ends at the tail. Its `ETag` names the range, so it changes when the tail moves the range.
- To resume a live read, replace `tail_*` by `offset`. `Last-Event-ID` overrides `tail_*`, so an `EventSource` needs no change.

### Compressed reads

With `Accept-Encoding: gzip`, which browsers and `curl --compressed` send, a catch-up read of at least 1 KiB is compressed. It then has a weak
`ETag`, and usually no `Content-Length`. Offsets still count the original bytes. A node does not compress live reads, content whose
first 2 KiB do not shrink, or answers to HTTP/1.0, where a truncated body would look complete. nginx needs `proxy_http_version 1.1`.

Beside live traffic, compression gets about an eighth of a worker's time, or 12 MB/s. Further responses are sent uncompressed.
