# Flow control

## Problem

Release 0.1 [shed writes](overload.md) once a router's queue had stood for 1 s, and told the producer to wait for a second
or more. With one append in flight for each producer, every refusal became seconds of backlog. The window for each peer was
fixed, and a quarter as large from 12 nodes on, so a longer round trip alone filled the queues of an otherwise idle cluster.

## Design

The refusals below were later [bounded by shedding](overload-fairness.md), and streams take turns instead of groups.

| Option | Verdict |
|---|---|
| A larger fixed window | Not built. A saturated leader would queue client writes ahead of Raft messages |
| A window that follows the round trip | Not built. A slow link or disk would lower the throughput, which is the defect |
| Credit from the leader, which follows its worker's queue delay | Built in `2d8b5fc`. It replaces the window and the shedding by stream name |

- Writes wait in the router, where groups take turns, and so do quiet and busy connections.
- A write is refused after 2 s of waiting, or when the router's memory is nearly full. The wait counts only while the leader
  answers, so a failover refuses nothing. `Retry-After-Ms` is then 100-300 ms.
- Large writes have a limit of their own, so they cannot take the credit of small ones.
- An attempt returns its credit after 500 ms, so a group without a quorum does not block its node's other groups.
- A leader whose budget is exhausted holds writes in their order for up to 2 s. A refusal of one pipelined append would
  turn the later ones into sequence gaps.

## Result

The credit was not measured by itself, because it arrived with routing and [ejection](health.md). In the run with five
faults that is described there, no write failed. It does not create capacity: unrouted chat at 400,000 appends/s on
12 machines still has a p50 of 61-67 ms and a p99 of 7-8 s, because the machines' network saturates.

## Saturation

Three 2-core nodes once stored only 195,000 of 250,000 batched appends/s. The guess was that long worker turns shrink the credit until
batches become too small. It was not confirmed. Stored thousands a second of 300 offered, on three machines for 8 s each:

| Variant | Stored |
|---|---|
| Release 0.1, unrouted | 262, 228, 234 |
| Credit | 271, 291, 251 |
| A minimum credit of 512 instead of 16 | 276, 282, 243 |
| A target queue delay of 40 ms instead of 10 ms | 273, 283, 259 |

## What still polls

A reader of a peer connection polled a full worker queue every millisecond. The worker now wakes it when it takes the queue. The reader resumes even if
another has filled the queue again, because readers are woken in a fixed order, and the first could otherwise starve the rest. The effect on latency was not measured.

These loops still sleep and retry:

| Loop | Why it has no queue |
|---|---|
| A bulk write that the leader has deferred (`gateway/service/retry.rs`), every 4 to 50 ms for up to 10 s | The budget is the leader's. A queue there would hold the payload in the memory that is short, so a waiter needs a new message that reserves without a payload |
| A step of a fork or removal (`router/procedures/overload.rs`), every 100 ms for up to 5 s | The same |
| A delta snapshot that waits for half of its budget (`replica-store/snapshot/service.rs`) | It is no request. A waiter in the semaphore's queue would collect the permits that running deltas need to finish |

Such requests are not served in order. A larger `node.memory_budget` makes them wait less often.

No test that is expected to fail shows the missing order.
