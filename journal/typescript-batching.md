# TypeScript batching

**Problem.** With one `fetch` for each append, one process kept up with about 100 conversations of 20 tokens/s. The goal is 5,000,
which leaves 10 µs of one thread for each token, the application's own work included.

All runs used `clients/typescript/bench` and Node.js 20 on a shared 32-core virtual machine, at load averages of 18-115. They are single
runs of 6-30 s, so they show only large effects. The [package's README](../clients/typescript/README.md#throughput) has the final figures.

## Design

| Question | Options | Choice |
|---|---|---|
| When to batch | Always; when another producer has a pending append | The latter. A lone producer keeps its pipelining: 410-449 awaited appends/s, against 354-468 before |
| Appends in flight | Four for each producer; one beside other producers | One. Unsent values merge behind it, so a backlog needs fewer appends |
| Interval | Fixed; 3 ms for each unfinished batch | The latter. One leaderless group holds a whole response open, so a fixed interval would use up the 32 requests in 0.1 s. Retries, epoch checks and renewals have slower queues of their own |
| Leader | The hint of each response; the route map and XXH3 | The map, which also says which nodes are ready. `hash-wasm` is imported on demand, so pages still load the package without a bundler |
| Failed node | Retry it after a delay; poll it for routes | Poll. An append would wait 2.5 s at a silent node each time |

## Steps

| Step | Evidence | Result |
|---|---|---|
| Batches over `fetch` (`05d1dc2`) | | 3,000 conversations with awaited appends: p50 12 s |
| Encode items in place, bound byte counts instead of counting, match results with a pattern, avoid `AbortSignal` accesses | With a mock `fetch`, 12.5-12.9 µs of CPU for each append | 3.9-4.6 µs; p50 495 ms |
| `node:https` for a busy client | A POST of 100 kB costs 584 µs with `fetch`, 147 µs with `node:http` and 89 µs with `node:http2`. `fetch` also reset its connection after a fifth of the batches | p50 40 ms, p99 567 ms |
| Creations go to leaders, 64 at a time for each | 32 for each iteration of the event loop were too few, so responses started 20 s late | Not measured alone |
| One HTTP/2 session for each origin | The agent closes idle sockets after 5 s. A short delay then caused up to 190 TLS handshakes, and a stall of 3 s | 3,000 with `pipeFrom`: p99 from 3.0 s to 0.54 s; from 291 sockets to 31 descriptors |

## What failed

- The goal, at first. With a whole core, 5,000 conversations had a p99 of 5.4 s. At 4,000 with `pipeFrom`, the profile gives about 30% to the client,
  20% to the benchmark's token source and 25% to garbage collection and microtasks. Trivial functions cost up to 1 µs, which suggests
  cache misses; that was not verified. A 64 MiB semi-space without pretenuring cut p99 from 1.9 s to 0.45 s, but a library cannot set it.
- Sharing one empty array among the producers' lists halved one function in the profile, but no gain was visible in the noise. Nor was one
  from the larger HTTP/2 window.
- The benchmark first awaited a timer's promise for each token. With a client that did nothing, that alone used 41% of the event loop.
  An application's own cost for each token therefore lowers the number of conversations.
- The benchmark's readers first used this client, and took four cores at 2,000 conversations. They now share HTTP/2 sessions.
- `nice -n -10` did not shield the benchmark: its main thread still waited for a CPU for up to 60% of the time.
- The `signal` option of `http.request` raised an uncaught `AbortError` when a reader ended together with its response.

## From 2,000 to 5,000 conversations

On an otherwise idle machine, 5,000 conversations still had a p99 of 648, 601 and 467 ms (15 s each). `perf` put most samples on each
function's first access to an object, which suggests cache misses; the machine has no hardware counters. A token touched about 15
objects, 50 ms after their last use. Each response also costs a `PUT`, about 300 µs in `node:http2`.

These are single runs of 11 s at 5,000 conversations, on two idle virtual machines. Each row adds to the one above.

| Change | Machine A: p50 / p99, ms | Machine B: p50 / p99, ms | Share of the thread |
|---|---|---|---|
| The benchmark's token source is one object. With a client that does nothing, it takes 23% | 115 / 351 | 132 / 376 | 99% |
| One object holds a producer's state, and its appends form a linked list | 89 / 252 | | 98% |
| `pipeFrom` uses `then` instead of `for await` | 147 / 541 | | 99% |
| Requests create `AbortSignal` and `Headers` on demand | 124 / 343 | | 99% |
| Up to 10 ms more between large batches (in `485bb21`) | 86 / 220 | | 97% |
| One `join` encodes a batch, and producers share their encoding | | 25 / 247 | 89% |
| A worker thread runs HTTP/2 and TLS | | 19 / 35 | 73% |
| Without the further 10 ms | | 12 / 27 | 76% |

- While the thread is saturated, noise exceeds the gain of any step. The only evidence for `then` is 138 scavenges in 10 s instead of 163.
- Merging begins only when an acknowledgement takes longer than the 50 ms between tokens, which already means a p99 above 100 ms.
  The goal therefore needs 100,000 unmerged appends a second, and latency drops abruptly once they fit.
- The worker evaluates the source text of one function, because `import.meta.url` is unavailable after many bundlers. It works after
  `esbuild --minify`. After `--keep-names` it fails to start, and the requests stay in the application's thread.
- The first five-minute runs had a p99 of 136 ms, and 199 ms with a node's death. The Python benchmark ran beside them, and together they
  used 25-27 of 32 cores. The process also grew to 2.6 GB: the benchmark kept each closure's offset, which was a slice of a batch's whole
  response. No short run had shown this. With copied offsets, five minutes end at 489 MiB; that run, beside builds and tests, had a p99 of 943 ms.
- Those two runs, and runs of 11 s with `--method append` (p99 34 ms), `--timer-per-token` (257 ms) and `--one-endpoint` (483 ms), still had
  the slices and the further 10 ms. During the last three, the virtual CPUs waited 125 s in all for their host.
- Alone on an idle machine, five minutes with a node's death then had a p99 of 103 ms, against the goal of 100. Most seconds had 25-50 ms.
  Spikes of 60-395 ms recurred every few seconds, also before the death.

## The spikes

A run of 120 s with a node's death (p99 212 ms) logged every thread's pauses and garbage collections, and each batch's round trip as the
worker thread saw it.

| Suspect | Evidence |
|---|---|
| The nodes | Six round trips exceeded 40 ms, and the longest took 49 ms |
| The failover | Its second had a p99 of 198 ms, but eight others were worse |
| Garbage collection | The longest pause was 21 ms |
| The readers | Their threads were 28% busy, and paused four times for over 30 ms |
| **The producers' thread** | 92% busy in the median second, and 93-100% in 19 of the 22 worst. 531 iterations of its event loop took 30-176 ms |

So there was no periodic event. The work is bound by memory latency, and its cost varied between 72% and 100% of the thread from second to
second, probably with the host's other load. At 100%, the loop's iterations grow until merging sheds enough work.

These runs used a mock server, and all variants ran at once on one machine, three times for 10 s. Each row adds to the one above. The host
was busy, so the absolute figures are high.

| Change | Thread's CPU time for each append, µs |
|---|---|
| Before (saturated, so it merged 10-37% of the tokens) | 10.6, 11.2, 14.7 |
| `abf75fb`: items are encoded on arrival, in strings of 32 KiB; results are parsed as bytes; a producer keeps counters and two integers instead of pointers to new objects | 8.2, 8.3, 9.1 |
| `af07f4c`: one closure fewer in `pipeFrom` | 8.0, 8.2, 8.9 |
| `7ba50e7`: a short loop touches a response's producers first | 7.9, 7.9, 9.5 |
| `51890d2`: idle monitors share timers | 7.6, 8.0, 8.0 |
| The token source with a client that does nothing | 3.0, 3.2, 3.2 |

- Only the first step's gain clearly exceeds the noise. Its parts were not measured alone. In the profile, write barriers fell from 5.6% to
  2.3%, and the kernel from 9.6% to 2.1%, because a joined batch no longer needs pages of its own.
- With real nodes and a death, in the order new, old, new (50, 30 and 50 s), the thread was 70%, 91% and 63% busy, and p99 was 42, 129 and 27 ms.
  Three runs of five minutes then had 40, 32 and 38 ms.
- Batch intervals of 1 ms and 8 ms instead of 3 ms cost 7.9 and 7.5 µs, against 7.3 (one run). Neither a semi-space of 64 MiB nor disabled
  pretenuring helped the old code (8.4 and 9.1 µs, against 7.8-8.0).
- Not built: holding each token for its successor. It would save about a fifth of the thread, but add a whole token interval to p99.

## Rules in detail

The [manual](../clients/typescript/README.md) leaves out these details.

### Producers

While they wait, `pipeFrom` and `keepAlive` renew the writer timeout at least after each idle second, so give a source that may hang a
timeout of its own. They reject with `FencedError` when a successor fences the producer.

Pass `producer.signal` to the model request. It aborts when the producer fails, and within about 1 s of a closure by another
client. Outside those two methods, an idle producer watches for a closure for ten minutes.

`submit` and `pipeFrom` join a surrogate pair that two strings split, and store a half that is left at `close` as U+FFFD.
`append` refuses a half, which it could not make durable. After a refused value the producer stays usable, unless you have already
passed the next one without waiting, which would leave a gap.

A producer has a random ID unless you give it an `identity` (`id` and `epoch`) for fencing. Never give two producers the same
epoch. The check for `epoch_in_use` delays the first append by one round trip, and cannot detect two simultaneous starts.

A single active producer has up to four requests in flight. Several share `POST /v1/batch` requests of up to 512 KiB, with one small append
in flight each. Waiting values merge into appends of up to 1 MiB. Each node gets at most 32 concurrent append requests, and 64
of [each other class](bugs/cold-pages-block-renewals.md), apart from those of readers. Only appends with the same token share a batch, so give a backend one prefix token.

If that token allows the operation `routes`, a client that batches sends each request to its streams' leader:

| The leader's URL is | The request goes to |
|---|---|
| In `endpoints` | That node |
| Accepted by the synchronous option `isNodeAllowed(url)`, and reachable | That node, with the token |
| Any other | One of `endpoints`, with the `?route=` key for a load balancer |

The only dependency, `hash-wasm`, is imported with the first route map. A busy client in Node.js 20.16 or later uses the built-in HTTP
modules, with one HTTP/2 session for each TLS origin, unless the `fetch` option is set, or the global `fetch` or its dispatcher is replaced.
After 256 concurrent appends, those sessions run in a worker thread, if the runtime allows one.

### Retries

| Event | Behavior |
|---|---|
| Network error, 408, 429, or 5xx except 501, 505 and `storage_corrupt` | Repeats the request at the next endpoint. After all have failed, or after `overloaded`, waits 1-1.5 times `Retry-After-Ms` (or `Retry-After`) plus a backoff of up to 1 s |
| No response for 2.5 s, or no heartbeat for 5 s | The same. The timeout grows with the last response time and repeated timeouts, up to `idleTimeoutMs` (30 s), which `fork` and listings always get. An upload adds 10 s for each MB, at first at most `idleTimeoutMs`, and doubles that after each of three timeouts |
| Failures for `retryTimeoutMs` (60 s) | `RetryTimeoutError`. A live reader that has connected once retries without limit |
| 401 | If `token` is a function, calls it with the stream name for a new token. A second 401 in a row is an error, unless it is `token_expired`, comes over 1 s later, and precedes the retry timeout |
| The `token` function throws | Retries as after a network error, unless it threw a `TailwaterError` |

`client.connectionState` is `connecting`, `connected`, `reconnecting` while any request is being retried, or `disconnected`
after the last one has given up. The option `onConnectionStateChange` reports each change, and `onRetry` each failed attempt.

### Measured throughput

The benchmark produces conversations of 20 tokens/s and 300 B a token from one process, over TLS to three local nodes. Each response of
20-500 tokens is a new stream. Other processes read every stream, verify every byte, and time each token from its scheduled send.

```sh
TEST_PROGRAM=../../target/release/tailwater npm run bench -- --conversations 5000 --seconds 300
```

The table has 5,000 conversations, with Node.js 20 on an idle 32-core AMD EPYC virtual machine. The nodes and readers use about 13 cores.

| Runs | Further options | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| Three of 300 s | `--signal SIGKILL`: a node dies | 11-12 | 32-40 | 70-94 |
| One of 20 s | `--method append`, which cannot merge a backlog | 14 | 43 | 56 |
| One of 20 s | `--timer-per-token`: a costlier application | 13 | 28 | 42 |
| One of 20 s | `--one-endpoint`: one node forwards everything | 13 | 56 | 101 |

The second of the node's death has a p99 of 73-80 ms, and the worst second of all had 157 ms. The process uses 1.1 cores and 450 MiB.
That includes about two thirds of the application's thread, of which the benchmark's token source takes over a third. An application that
does more for each token carries fewer conversations. A saturated process merges tokens, so its latency rises gradually.
