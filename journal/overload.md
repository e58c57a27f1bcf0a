# Overload

## Problem

At twice the capacity, throughput must hold, the excess must be refused quickly, and no election may start. A short outage must
not turn into a lasting overload, as it did in the first peak run: 26,000 of 400,000 appends/s for good.

Unless stated, the runs use three 1-core nodes on an 8-core virtual machine, whose speed varied by about 15% between runs. Chat
producers keep five appends in flight. Other work lowered the CPU cost of an append meanwhile, so compare only within a table.

## The collapse

| Load, one run each | Before | With windows, parking and pacing |
|---|---|---|
| Chat at 38,000/s; all nodes paused for 15 s | 4,000-6,000/s for good | 57,000-66,000/s until the backlog was gone after 25 s |
| Chat at 110,000/s | 3,300-3,900/s | 54,000-68,000/s |
| Batches at 300,000/s | 2,700/s | 45,000-67,000/s |

Before, the generator retried within 250 ms. Afterwards it retried at once, within 250 ms and after `Retry-After`, by row.

The first guesses were the CPU cost of refusals and flapping relays. Both were wrong: the nodes were 25-50% idle and no path
changed. The routers held exactly their limit of 3,072 writes each. They refused writes at random, so most admitted ones lacked
their predecessor, and each held its slot for the 1 s that a leader parks it. Appends then flowed at a fraction of 9,216 a second,
and the waiting writes looked like the standing queue that kept shedding on.

## Design

1. **A window for each node**, with queues behind it. The excess waits in the router, where its delay is measured, and a slow
   node does not affect the others. A leader's refusal closes the window, which then grows from 16 writes.
2. **`Reply::Parked`** takes a parked write out of the window.
3. **Parking before replication.** An early append used to be replicated, rejected, parked and replicated again.
4. **Shedding by stream.** A stream's tolerated delay depends on its name and the time, so gateways agree without messages.
5. **Paced refusals.** When refusals outnumber admissions, they are delayed by 1 s.

Each was switched off alone, with chat at 170,000/s and immediate retries. These builds had the first form of pacing.

| Version | Appends/s, two runs | Failed attempts/s |
|---|---|---|
| Complete | 73,300; 76,900 | 115,000; 111,000 |
| No `Reply::Parked` | 7,600; 6,100 | 85,000; 84,000 |
| Parking only after replication | 55,700; 66,700 | 115,000; 120,000 |
| No pacing | 67,000; 63,700 | 238,000; 205,000 |
| A random tolerance for each write | 68,700; 93,900 | 72,000; 81,000 |

Shedding by stream was expected to matter most, and **shows no gain here**. With clients that honour `Retry-After`, at
210,000/s, it stored 87,800 and 93,900/s against 84,000 and 85,000/s. That is within the noise, but it costs only one hash.

## What failed, and smaller changes

These are single runs.

- **Confirming every gap.** A parked append that expires needs a log entry for its 409. At twice the capacity there were 15 for
  every 100 appends. They now have a budget of 400 KiB/s, and the rest get 503, which left under 1.
  Large entries [have since got their own](bugs/large-gap-refuses-other-gaps.md).
- **The age of the queue's head as the signal.** It keeps growing after refusals begin. In the router's test, shedding swung until
  no stream was refused. Length divided by drain rate holds it between a quarter and three quarters. On the real cluster, one
  pair of runs with immediate retries favoured the old signal (81,000/s against 69,000), at about the size of the noise.
- **Windows of 1,024 writes.** A light chat client with one append in flight got 200-250 of its 500 appends/s, because the windows
  alone added about 150 ms. With 512 it keeps its rate. An adaptive window was only reasoned about: it would mistake a slow disk
  or network for a queue, and then cause the overload itself.
- **One immediate refusal for each admission, and no more.** Clients that retry at once spent every credit. Delaying all refusals
  for a second took their rate from about 112,000/s to 76,000/s, without a visible gain in throughput.
- **Pausing refused connections.** Elections continued, because hundreds of connections were ahead of the peer connections in the
  run queue. The input gate replaced it: busy connections share measured time in each cycle. That took the campaigns of a run
  from 18,000-32,000 to none. Its slice now grows with the cycle, so that the queue forms in the router and not in the sockets.
- **Clients tried every other node** before they honoured `Retry-After`, which would multiply refusals by the number of nodes. They
  now wait after the first `overloaded`. Not measured.

## Large appends

1 MiB appends at 100/s did not collapse on three quiet 2-core nodes; they use two thirds of the CPU. The reported collapse is an
overload, and appears at 300/s. The generator keeps up to 64 appends of a stream in flight.

| Version, one run each | Appends/s | Campaigns | Resident memory of a node |
|---|---|---|---|
| Before | 10-46 | 3,300 | 1.1 GiB |
| Windows; relay timeouts that follow the delay | 6-18 | 0 | 0.9 GiB |
| Parking and gap confirmations bounded in bytes | 58-66 | 0 | 0.7 GiB |
| A refused producer restarts its pipeline from one append | 166-210 | 0 | 0.9 GiB |

The campaigns came with changes of path: megabytes in a peer connection delayed a probe by over 300 ms, and leaving the path resets
the link. The throughput fell because parked appends filled the gateways' body budgets and locked their predecessors out. The last
row is the client's part. One that retries 64 appends independently advances by about one for each `Retry-After`, while the nodes
are two thirds idle. With four in flight, the third row's version stored 160-200/s until its disk filled.

## Open

- Chat, and clients that retry at once, [miss 90%](small-cluster-runs.md#overload). The loss was not profiled. Candidates are
  the refusals, appends that expire while parked, and cache misses on 30,000 queued requests.
- A quiet client waits for the window too. One append in flight every 65 ms then falls behind by up to 2.5 s.
- At the onset, the queue already holds a second, so all streams are refused briefly and throughput dips for 1-2 s.
- Reads have no window. 120,000 tails that reconnected after an outage caused refusals of writes for about 3 s.
- The project's clients retry a producer's pipelined appends independently, unlike the generator.

## Rules in detail

The [manual](../docs/http-api.md#overload) leaves out these details.

### Limits of connections and waits

| Limit | Value | Beyond it |
|---|---|---|
| Requests per HTTP/2 connection | 10,000 at once | The client queues |
| HTTP/2 cancellations and frames without progress | 30,000 per connection in 15 s, plus one per response frame | `GOAWAY` |
| Connections | 90% of the open-file limit, 100,000 per worker, and one per 16 KiB (TLS: 64 KiB) of `node.memory_budget` | 503, except for health checks and `/metrics`; closed at once above 95% of the open-file limit |
| Connections that have carried a live read | Seven eighths of the connection limit | 503 for a live read on any other connection, which then closes |
| Live reads | One per 16 KiB of that budget | 503 |
| Live reads of one token subject, and their connections | Seven times what is still free of each limit, so at most seven eighths of it | 503 |
| Unsent output, incomplete input and unfinished downloads | A share of that budget | The longest stalled client is aborted |
| Time to an answer, apart from sending the body and a long-poll's wait | 27 s | 503, or 504 if the request may have had an effect |
| A large body's wait for memory; all waits of a large write | 15 s; 20 s, or 25.5 s if they include a slow upload that has waited for memory | 503 |
| Forks above 64 KiB that copy at once | 8 per worker | 503 after 5 s |
| Stalled client | 30-45 s; 5 minutes for a whole upload or an idle connection | 408 or closed |

### Queues

A leader grants each worker thread of each node a credit of unanswered writes, which shrinks while the leader falls
behind. Further writes wait at the receiving node, where [sources](writer-fairness.md) and their streams take turns. Low-rate connections, with at most 64 writes
or batch items in progress, have a queue of their own unless their source is busy. While they write, a saturated leader gives up about a tenth of its
throughput to answer them sooner.

A write gets 503 `overloaded` after waiting for 2 s. Once waits exceed 1 s, or request memory is nearly full, the node
also refuses whole streams in turn, which keeps the other streams' wait at 100-400 ms. It sends each refusal after
0.2 s, or after up to 2 s while refusals outnumber stored appends, to slow down immediate retries. In a lasting overload, `Retry-After` grows to at most 7 s, so that refused appends return only as fast as the node stores
others. A client that ignores it lowers everybody's throughput. A pipelined append also waits for its predecessor, so its answer can take over 5 s.

Requests whose groups have had no leader for 2 s may hold a quarter of the request memory once half of it is in use. Beyond that, the newest ones
get 503 without waiting.

Writes above 64 KiB, large batches, forks and long replays yield to live traffic.

Reads cannot take the capacity of writes, and reads from the object store cannot take that of other reads. Beside live traffic, each cycle of a worker starts
only about a millisecond's worth of catch-up reads, so appends, tails and health checks do not wait behind a flood of them. When reads
exceed their share, they wait in a queue in which clients take turns. A client is the `sub` claim of its token, or the token
itself if it has no such claim, or the connection if the cluster uses no tokens. A read that would wait for more than about 1 s
in a queue gets 503: `storage_unavailable` if it waits for the object store, and `overloaded` otherwise. Once a response has begun, each of
its later pages may wait for up to 20 s.
