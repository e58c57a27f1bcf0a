# Large reads, and other gaps between features

## Problem

Only chat traffic had been timed. The `features` scenarios of `scripts/benchmark.sh` then showed one large gap: a stream in the
object store was read at 22 MB/s, and at 6 MB/s over SSE, which is how the TypeScript and Python clients read. Each page (1 MiB, or
256 KiB for SSE) waited for its own GET. The roofline is the leader's pacing of scans, 134 MB/s on two cores.

All figures are from three 2-core nodes on reserved cores of a busy machine, with GETs of p50 30 ms and p99 200 ms.

## Reading ahead

| Option | Result |
|---|---|
| Larger pages | Reasoned about. Every budget and the peer connection would have to take them. |
| Prefetch into the leader's block cache | Reasoned about. The cache is 2% of the memory, and one scan would evict the blocks of all conversations. |
| Always 12 pages in flight | Reasoned about. Local pages arrive at once, and 12 MiB ahead of Raft messages are 100 ms on a 1 Gbit/s link. |
| **2 pages in flight, and 12 once a page is 20 ms late** | Chosen. Further pages take only a third of the response budget. |

After a failure, the queue drops its further pages and continues with one. Reading ahead can fill the leader's budget for scans,
and must not abort a response that would have succeeded without it. An SSE reader that has no budget, or whose pages fail, falls
back to the shared fetches of its tail. A fork adds one page for each that it has copied, up to 8, so it causes no burst.

MB/s for a stream of 256 MiB (SSE: its last 32 MiB), in three alternating runs. The three paths are separate changes.

| Path | Cold before | Cold after | Hot before | Hot after |
|---|---|---|---|---|
| `tailwater read` | 21, 23, 22 | 55, 62, 62 | 366, 222, 245 | 345, 376, 438 |
| SSE | 6, 6, 6 | 53, 53, 60 | 201, 156, 210 | 277, 335, 452 |
| Fork | 19, 20, 20 | 84, 86, 79 | 112, 112, 97 | 130, 129, 166 |

A catch-up read stays at half of the roofline. Each response of 16 MiB starts with one page alone, and the client requests the next
only after its end. A long SSE response has no such pause, and reached 96-101 MB/s over 128 MiB.

## Other experiments

| Change | Before | After | Kept |
|---|---|---|---|
| A listing queries 256 groups at a time instead of 64 | 39 ms for a page of 500 | 11-13 ms | Yes |
| `tailwater append` pipelines up to 4 MiB | 101, 82, 110 MB/s | 81, 84, 83 MB/s | No |
| Python's `submit` starts at most one partial request in 5 ms | 868 values/s, blocking client | 2,233 values/s | Yes |

Pipelining was expected to double the rate, because the command waits for each append of 1 MiB. It gained nothing, so the round
trip is not the limit on loopback; the likely one is the single disk under all three replicas. It may still help across a network.

The blocking Python producer ran at about the rate at which httpx sends requests, so it was hardly merging
values. It remains 45 times slower than the asyncio producer, because each call is a round trip between two threads.

## The store stall

The p99 ratio and the drain rate had never been measured. Both met their targets, so nothing was changed. On the busy machine,
stalls of 40 and 45 s took 5.3 and 6.2 s to drain, and on a quiet one, stalls of 28 s took 0.8-1.0 s. The likely cause of the
difference is the uploads' backoff of up to 5 s. Ten minutes at 60,000 appends/s were not run: no quiet machine was free that long.
