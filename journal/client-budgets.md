# Client budgets and the scheduler

## Problem

Legitimate clients took a node to four times its memory budget, got each other aborted, or gave a quiet client a p99 of seconds.
Each budget refused when it was full, several kinds of memory were in none, and only input had a time slice.

## Design

1. **One budget type**, a tree with guards and FIFO waiting. Each worker's gateway has [a few trees](request-permits.md). The router's windows and tiering have
   roots of their own, from the same static division. A node-wide root would put a shared lock on every append.
2. **Responses hold nothing that cannot be read again.** A body is polled with the bytes that its client can take. A waiting page is in
   an LRU cache, and an eviction costs a smaller read, not an abort. SSE events are written in parts.
3. **Uploads are invited.** HTTP/2 stream windows start at 128 KiB and follow the reservation. An upload that cannot grow waits for its
   whole length in a second budget, so partial bodies cannot deadlock.
4. **One scheduler** with weights 4, 2, 2 and 1 for appends, deliveries, reads and bulk work. A large write costs time on other nodes,
   so it is charged its whole latency, and the next one waits four times as long while there is live traffic.

| Alternative, only reasoned about | Why not |
|---|---|
| Readers wait for pages that other readers hold | Stalled readers would block all reads for 30 s |
| Reserve the declared length of an upload at once | Two idle uploads would block all large ones |
| Deliveries in the class of appends | A large audience would get one turn among hundreds of busy connections |

## Measurements

`scripts/heavy-clients/run.mjs`, three alternating runs of each version. The 32-core machine had a load average of 30 to 115, so
latencies under about 50 ms are noise. The later runs of the new version include the last fixes below. The resident size is the
kernel's high-water mark; no run had a hard limit.

| Scenario | Chat p99, 0.1 (ms) | Now | Peak memory, 0.1 (%) | Now |
|---|---|---|---|---|
| `alone` | 12-22 | 9-38 | 17 | 17-19 |
| `large-message-replay` | 1,770-6,881 | 8-47 | 376-410 | 32-40 |
| `large-message-live` | 36-184 | 4-14 | 30 | 21-23 |
| `stalled-resumes` | 16-25 | 12-64 | 52-59 | 47-52 |
| `awaited-bodies` | 13-3,293 | 57-2,998 | 130-132 | 54-63 |
| `slow-downloads` | 14-24 | 14-28 | 42-49 | 45-46 |
| `handshakes` | 57-2,900 | 10-26 | 23-25 | 25-26 |
| `forks` | 6,586-10,944 | 18-28 | 67-70 | 50-57 |
| `large-appends` | 2,310-3,359 | 37-47 | 69-70 | 49-51 |
| `many-large-appends` | 6,914-8,520 | 47-786 | 89-100 | 71-74 |
| `json-arrays` | 1,319-4,719 | 19-95 | 72-74 | 53-58 |
| `large-batches` | 6,750-7,373 | 20-49 | 62-70 | 59-60 |
| `after-overload` | 4-23 | 9-24 | 137-173 | 88-103 |

Release 0.1 aborted 290 of 300 live readers and over 7,000 stalled resumes, and refused every read beside the slow downloads. None is
aborted or refused now. After the overload it stayed at 124-144% of the budget, against 69-71% now.

| Cost | 0.1 | Now |
|---|---|---|
| CPU for a chat append at 40,000/s | 54-61 µs | 53-57 µs |
| Reading 300 MiB | 1.2-1.4 s | 1.2 s |
| Appending 300 MiB on an idle cluster | 2.7-2.8 s | **3.5-4.5 s** |
| 8 MiB appends in 10 s beside chat | 113-118 | **35-39** |
| Forks of 64 MiB completed in 10 s beside chat, eight at a time | 12-19 | **0** |

## What the first version missed

These are single runs before and after each fix.

- **Delayed refusals.** The guess for the overload's peak was the row cache. Counting live bytes by size showed 230 MiB in blocks of
  2-4 KiB: each delayed refusal kept its request's whole future. Small futures and a budget took the peak from 134% to 87%.
- **Huge pages.** mimalloc purges only whole 2 MiB pages by default. Letting it split them took the size after an overload from 124% to 69%.
- **Pacing at the gateway is not enough.** Sixteen writers still filled the leaders' unsaved changes, and chat got 76 refusals. With
  half of that budget kept for small writes, it got none.
- **Paused connections counted as quiet**, so a million refusals ran outside the scheduler: p99 1.4 s, then 38-57 ms. One later run
  still had 3 s, at a load average of 66, and was not explained.
- **Removing P-384.** rustls selects it whenever both ends support it. But some OpenSSL builds send their key share for it, and then needed
  the second ClientHello. The configuration is now selected from the client's first group.

## Later runs

One run of each scenario at `19a923d`, on ten cores of a machine with a load average of 30-60. No chat append was refused.

| Chat p99 | Scenarios |
|---|---|
| 4-13 ms | `alone` (11), `large-message-live`, `stalled-resumes`, `fast-downloads`, `handshakes`, `forks`, `large-batches` |
| 26-36 ms | `slow-downloads`, `large-appends`, `awaited-bodies` |
| 67 ms | `json-arrays` |
| 219 ms | `many-large-appends` |
| 852 ms | `large-message-replay`. It had 5 ms in two later runs; the cause was not found |

At `499cbac`, `many-large-appends` had 42, 93 and 58 ms, and alternately on tmpfs 49, 46 and 37 ms. So the disk is the smaller part. Each hop
copies an entry of 8 MiB several times on a worker, without a pause. Pacing makes those stalls rarer but not shorter; splitting the entry
would, and was not tried.

## Open

- An overload exceeded the budget, with 103% in one of three runs. See the [later runs and fixes](memory-budget.md#replicas-that-lag-in-an-overload).
- An 8 MiB append is one log entry and one peer message, which small appends wait behind.
- Fairness is by connection, so a client with many connections gets many shares.
- A worker paces large writes only if it sees live traffic itself.

## Rules in detail

The [manual](../docs/architecture.md) leaves out these details.

A connection is one task, and an idle one holds no buffer. A response reads only what its client can take, and a large
upload pauses until its memory is reserved. One [scheduler](../crates/gateway/src/scheduler.rs) divides each worker's
time among appends, deliveries, reads and bulk work. Beside live traffic, a worker has one large write or 1 MiB in
flight, for a fifth of the time.
