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

## Other decisions

| Question | Choice |
|---|---|
| Streams with different tokens | Separate requests, since a batch has one `Authorization` header |
| Silent connections | A 2 s attempt timeout that doubles. A timeout also replaces the endpoint's pool, whose idle connections may be silent too |
| Requests that are unsafe when late | `delete` keeps the long timeout. `trim("now")` resolves the tail first, so that a retry discards no newer bytes |
| A node's own 500 | Permanent. Only a 5xx without a node's error code counts as a proxy's |
