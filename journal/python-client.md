# Python client under chat load

**Problem.** Release 0.1's Python client sent one httpx request for each append, and kept up with about ten conversations
of 20 tokens/s. The goal is 2,000 at p99 <= 250 ms, which leaves 25 µs of one core for each token. The first figures are from
Python 3.11 on a shared 32-core machine at load averages of 20-58. The [README](../clients/python/README.md) has the results.

## HTTP library

CPU time over TLS in three runs, with 8 concurrent `PUT` requests, and then 1,000 SSE responses:

| Library | Request | Opening a response | Chunk | Verdict |
|---|---|---|---|---|
| httpx 0.29 | 2.7-3.2 ms | 12-13 ms | 166-210 µs | Kept for the `http_client` option and the type of error headers |
| httpx, HTTP/2 | 1.8-3.3 ms | Not finished in 40 s | | No |
| aiohttp 3.14 | 0.42-0.58 ms | 8-9 ms | 59-66 µs | Chosen |
| pyqwest 0.16 (Rust) | 0.40-0.47 ms | 0.23-0.27 ms | 53-58 µs | No: after use in a parent, a new client in a forked child timed out |

No library makes 40,000 requests a second, so batching matters more than the choice. With aiohttp, each reader still has a socket.

## Changes

Batching and aiohttp together, in three alternating runs of 10 s with 50 conversations: p99 fell from 12.1, 12.0 and 14.7 s
to 30, 36 and 52 ms. Batching alone, with httpx, carries 2,000 at p99 548 ms. These were then tried at 2,000, in runs of 12-15 s:

| Change | Result | Kept |
|---|---|---|
| A busy client's `submit` yields after 32 values, not after each; routes are cached | p50 from 156-182 ms to 120 ms | Yes |
| One bound method for each producer, not for each append | p99 from 261 and 260 ms to 254 and 225 ms | Yes |
| Finalizing bodies one loop iteration later | p99 292 and 266 ms | No |
| A dispatch interval of 50 µs for each unfinished append | 0.86 cores, but p99 274 and 363 ms | No |
| Rarer garbage collection | p99 239 and 241 ms | No: a global setting |
| At most 100 or 150 items for each node and dispatch | p99 245-287 or 192-254 ms, against 207-251 | No |

**A wrong guess.** The first benchmark called `asyncio.sleep` for each token, and its CPU time was attributed to the client. With a
producer that does nothing, that generator takes 0.57-0.81 cores. Timers shared in ticks of 5 ms take 0.23.

**What remains.** The process spends all spare CPU time on more, smaller appends: about 26,000 a second. A request spans three
loop iterations of 10 ms, and a full garbage collection takes 70 ms every 2.4 s. p99 therefore follows the share of a core that the process gets.

**On an idle machine,** the same code had a p99 of 138, 99 and 113 ms (15 s each), against 274-1,545 ms on the shared one. That benchmark
created no streams while it measured, so the producers moved to the TypeScript benchmark's workload. It showed that each `with` block
had a task, and sent a needless renewal after 250 ms. With a timer instead, p99 fell from 177 to 122 ms, and the longest garbage
collection from 104 to 69 ms (one run of 11 s each). Five minutes beside the TypeScript benchmark had a p99 of 202 ms, and 190 ms with a
node's death. Alone, and with a later server, the latter had 149 ms.

**Costs of the [checks at each value](bugs/python-close-discards-values.md).** Against 5b9a81a1, with 300 producers and two shared cores, in three alternating runs: an append took 47.5, 50.7 and 50.3 µs of CPU time instead of
46.0, 45.2 and 49.7. In the same runs, a message of 8 MB took 48, 43 and 33 ms to read instead of 145, 110 and 106, because the SSE parser no longer copies an incomplete line for each chunk.

## Other decisions

| Question | Choice |
|---|---|
| Streams with different tokens | Separate requests, since a batch has one `Authorization` header |
| Silent connections | A 2 s attempt timeout that doubles. A timeout also replaces the endpoint's pool, whose idle connections may be silent too |
| Requests that are unsafe when late | `delete` keeps the long timeout. `trim("now")` resolves the tail first, so that a retry discards no newer bytes |
| aiohttp repeats a `PUT` whose connection closes | A middleware changes the error's type. It replaces a private attribute, and was tested with aiohttp 3.12.0 and 3.14.5 |
| A node's own 500 | Permanent. Only a 5xx without a node's error code counts as a proxy's |

## Rules in detail

The [manual](../clients/python/README.md) leaves out these details.

### Options and streams

| Option | Meaning |
|---|---|
| `http_client` | An `httpx.AsyncClient` that replaces aiohttp. Appends are still batched, but each request takes about five times the CPU time |

| Method | Does |
|---|---|
| `stream.update_metadata(patch, if_unchanged=)` | [Changes](../docs/conversations.md#change-attributes-and-expiry) `attributes`, `ttl_seconds` or `expires_at`. With a `StreamInfo` in `if_unchanged`, fails with `stale_metadata_version` after another patch, or with `outcome_unknown` if that may have been its own |
| `stream.trim(offset)` | Discards the bytes before `offset`. For `"now"`, the token must also allow `HEAD` |

### Producers

`create_producer` takes text or bytes, and the stream's content type if that is not `text/plain`.
`create_message_producer` takes JSON values for an `application/json` stream. Each value is stored whole, once and in
order. The exception is a high surrogate at the end of a text: it waits for its other half, and an unpaired one becomes U+FFFD.

| Method | Returns when |
|---|---|
| `submit(value)` | The value is queued, and at most about 5 MiB is unacknowledged. This is not an acknowledgement |
| `append(value)`, `flush()` | All values so far are durable |
| `close(reason)` | All values are durable, and the stream is closed |

Inside its `with` block, a producer renews the stream's writer timeout, so a tool call may take longer than that timeout.
The renewals end when the producer fails or is fenced, or its process dies. In asyncio, do not block the event loop meanwhile.
If the task is cancelled while it leaves the block, the closure continues in the background. The client's `close` waits for the submitted values, then up to 2 s for such closures,
and then up to 2 s for the barriers of failed producers.
If a node or proxy refuses a value, the block closes the stream as `failed`. After a `RetryTimeoutError` the stream stays
open, so that a new producer can continue it.

A value without an encoding, such as `nan`, raises `ValueError` or `TypeError`. The producer then stores the earlier values and refuses all
later ones, because they may come from a task or thread that has not seen the error. Its `with` block closes the stream as `failed`.
If your program catches the error in order to skip the value, create the producer with `skips_refused_values=True`.

For fencing, pass `identity=ProducerIdentity(id, epoch)`, and never give two producers the same epoch. The check for
`epoch_in_use` delays the first append by one round trip, and cannot detect two simultaneous starts.

- Concurrent appends travel in batches of up to 512 KiB, one for each leader. An append usually waits up to 20 ms for
  others, and not at all on an idle client. If a proxy refuses a batch, appends are sent singly for a minute.
- A producer's unsent values merge into one append, so a process that is behind sends fewer, larger appends.
- Each endpoint has at most 32 requests with appends and 32 of [each other class](bugs/cold-pages-block-renewals.md) in flight, plus a connection for each reader.
- An active client reads `/v1/routes` once a second, if its token allows the operation `routes`. For a leader that
  is neither in `endpoints` nor allowed, it uses a configured endpoint with `?route=KEY`.

### Readers

| Method | `data` of a chunk |
|---|---|
| `read_messages(offset)` | A list of whole JSON messages. An integer beyond Python's limit of 4,300 digits is a `Decimal` |

A page is held in memory, and is the whole stream if you pass no bound. It also has `is_up_to_date` and `close_reason`.
Adjacent text pages of a `text/*` stream concatenate to its whole text, in which invalid UTF-8 becomes U+FFFD.

`data` is a list of messages for a JSON stream, a string for a `text/*` stream, and bytes otherwise. A stream that cannot be read, for
example after its deletion, ends with an event whose `error` is set, and the others continue. A stream that is only unavailable is retried
without limit, and delays no other. To change the set, call the method again with each stream's last `offset`. All streams share one
token, so a token function receives the longest common prefix of their names.

### Retries

| Event | Behavior |
|---|---|
| Network error, 408, 429, or 5xx except 501, 505 and `storage_corrupt` | Retries at the next endpoint. After all have failed, or after `overloaded`, waits 1-1.5 times `Retry-After-Ms` or `Retry-After`, plus a backoff of up to 1 s |
| No answer for 2 s, plus 8 s for each MiB sent | The same. The limit then doubles, up to `idle_timeout` |
| A reader receives no heartbeat for 5 s | The same |
| No answer to a live read, after a node has ended its last response or refused it for overload | The limit is `idle_timeout` at once, because the node may [hold the request](paced-reconnections.md#a-failure-at-full-size) |
| Failures for `retry_timeout`, plus 8 s for each MiB of an append | `RetryTimeoutError`. A live reader that has connected once retries without limit |
| 401 | If `token` is a function, calls it for a new token. A second 401 in a row is an error, unless it is `token_expired`, comes over 1 s later, and precedes the retry timeout |
| The `token` function raises | Retries as after a network error, unless it raised a `TailwaterError` |

`stream.connection_state` covers the handle's producers and readers, and `get_stream(name, on_connection_state=function)`
reports each change. The function runs in the event loop, so it must not block or call a `Client`. The `tailwater` logger
reports retries at level `INFO`.

| State | Meaning |
|---|---|
| `connecting` | No request has had an outcome yet |
| `connected` | A node has answered, and no request is being retried |
| `reconnecting` | A request is being retried |
| `disconnected` | The last retries timed out or were cancelled |

### Measured throughput

The [TypeScript client's benchmark](../clients/typescript/README.md#throughput) also runs [one `AsyncClient`](../clients/python/tests/benchmark_producers.py),
with `submit`, conversations of 20 tokens/s, and a new stream for each response. In `clients/typescript`:

```sh
TEST_PROGRAM=../../target/release/tailwater npm run bench -- --python ../python/.venv/bin/python --conversations 2000
```

With Python 3.11 on an idle 32-core AMD EPYC virtual machine, one run of 300 s with `--signal SIGKILL`, in which a node dies, has a p50 of
24 ms, a p99 of 149 ms and a p99.9 of 224 ms.

This load takes 0.93 cores. Awaited appends cannot merge, so use `submit` for this many conversations.
