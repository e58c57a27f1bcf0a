# Fairness between writers

## Problem

One client offered 200,000 appends/s on 20,000 streams, with four requests on each of 5,000 connections. The p99 of a second client's 1,000 chat appends/s
rose from 2 ms to 7-9 s. An independent tester (a model) found that. Each connection [counted as low-rate](overload-fairness.md#the-light-client) by itself.

All figures are from release builds without link-time optimization, with three one-core nodes, on a 32-core machine at a load average of 20-80.

## Where the time went

| Mean on one node, of all appends (ms) | Wait for credit | `forward` | Commit | Delivery to a reader | The chat's p99 |
|---|---|---|---|---|---|
| Before, two runs | 11, 28 | 79, 42 | 16, 16 | 40, 27 | 9,503, 10,289 |
| 4bd4709b | 174 | 29 | 7 | 0.2 | 28 |

The first guess, the router's credit, was the smaller part. All clients used leaders, so `forward` is the wait of a finished append for its connection's task. The runtime's run queue
is first in, first out, and held about 2,000 connections. An append waited there for its input, its response and its delivery. The chat needs one round trip in 25-100 ms, and so fell ever
further behind. Classification alone would not have touched that queue.

## Options for clients that share an address

Both clients of that test are on loopback without tokens, as they would be behind a load balancer. The rejected options were reasoned about, and not built.

| Option | Why not |
|---|---|
| Only the address | It merges the two clients |
| Equal turns for streams | Each gets 5 appends/s, and a chat stream needs 10-40 |
| The name's prefix | Names need not have one, and a prefix for each user splits a backend into thousands of clients |
| Priority for streams that were idle | A chat that is behind is never idle, so it could not recover |
| A source's rate, or its number of connections | It would also demote a fleet below saturation, which then loses the leader's short turns beside a flood of batches |
| Schedule only the input of a busy source | Its responses would leave one by one, with up to four times the system calls |
| **Pools by the connections' greatest concurrency** | Chosen. One program's connections look alike, and a connection that falls behind leaves a pool of smaller ones |

## Design

- `writers.rs` counts the writes in progress on low-rate connections, by subject or else by address and pool. Above 256, all of them are busy. Below saturation, nothing changes.
  A count exists only while it has a request, so the permits bound the state.
- A subject has one count for all its pools. Otherwise its own small pools would make the leader shorten its turns, which costs throughput.
- `pool_turns.rs` lets 16 connections of busy pools into each round of the run queue, or as many as other connections have had turns.
- It uses the router's `FairQueue`, which now has a level for clients above that for streams. Shedding predicts a client's own wait.
- A leader shortened its turns for low-rate clients only above 256 writes in a tick, which a flood of 2.5 KB appends does not reach. Each KiB now counts as a write (663ff002).

## Results

| Flood | The chat's p99 before (ms) | After |
|---|---|---|
| The tester's script, unchanged | 7,400-9,400, by the tester | 25, 34, 47 |
| Its control, in batches | 28, by the tester | 44 |
| HTTP/1.1, 6,000 connections | 5,243 | 121 |
| 32 requests on each connection, same address | 10,224 | 10,093: both are in one pool |
| The same, with another token | Not run | 627, while the nodes stored only 44,000/s |
| Four requests, with the same token | Not run | 922 |
| Appends of 2.5 KB, before bytes counted | 5,407 | 2,261 |
| Appends of 4 KB, which saturate the disk: commits take 110-140 ms | 4,260 | 6,554 |

Each row but the first is one run. Beside the chat, the flood stored as much as before over HTTP/2, and 24% less over HTTP/1.1.

Counting bytes was measured by itself with appends of 2.5 KB, and both generators on one core. It lowered the chat's p50 from 68-79 to 37-40 ms, but not reliably its p99: that was
4.1 and 10.4 s before, and 1.0, 1.5, 16 and 27 s after. The second build also had other changes of main. In the two short runs, which were inspected, the chat got one and two 503s.

Alternating runs varied by 30%, so the flood alone was measured on two single nodes at once, which swapped their cores. In 13 pairs, the new version stored 0.62-1.30 times as
much, with a median of 0.97. Its extra poll of each connection is 1.5-2% of a profile. With 10,000 chat appends/s, the new functions are 0.5% of a profile.

## Appends of several kilobytes

The guess was that the chat shared the flood's schedule of `Retry-After`. But it also had a p99 of 1-7 s in runs without one refusal. It keeps one append in flight for each stream, so it
falls behind once an append takes over 25 ms. A temporary log of one leader, five times a second, showed why its commits took that long:

| Flood | Observation | Change in 49385e2e |
|---|---|---|
| 4 KB | The credit stayed at 400-900, with turns of 4-28 ms. Writes arrive in bursts, and a tick below the load threshold adds twice what a loaded one takes | The bytes are averaged over eight ticks, and count for the fast reduction too |
| 60 KB | Such writes needed no credit, and the chat sent too many of the writes to count as a minority | Their limit is twice the credit, and the majority includes its bytes |
| 60 KB | Unsaved changes reached their budget about once a second, and then all writes waited | Beside low-rate clients, a flood of bytes loses credit from half of that budget on |

A source's account also counts each 2 KiB as a write, so that a flood on few streams is busy. The changes were not measured separately. The flood has another subject, and the load average was 20-115:

| Flood | The chat's p99 before (ms) | After | Stored beside it, before and after (thousands/s) |
|---|---|---|---|
| 4 KB, alternating runs | 3,473, 2,834, 2,556 | 105, 668, 52 | 16.4, 16.4, 13.5; 16.1, 11.4, 15.5 |
| 60 KB, alternating runs | 5,079, 4,456, 6,586 | 285, 30, 25 | 3.3, 2.9, 2.7; 2.8, 2.5, 2.8 |
| 4 KB in batches | 1,720 | 62 | |
| 2.5 KB; 16 KB; 60 KB on 200 streams; 100 KB | | 71; 43; 75; 40 | |
| 1 MB | 29 | Not run | |
| 4 KB over HTTP/1.1 | | 55 | |
| 4 KB without tokens, from another address; from the same | | 189; 203, with three refused creations | |
| Creations, empty; with 4 KB | | 58; 63 | |
| The tester's script | 27, 28, 30 | 24-58 in eight runs | |

The stored rates include the chat's 1,000/s. Alone, the flood of 60 KB stored 2,600-2,800/s before and 2,300-2,800/s after. Batched chat at 40,000/s had a p99 of 21, 696 and 23 ms before,
and of 24, 34 and 1,892 ms after. At 80,000/s, which saturates these nodes, it stored 67,000-82,000/s before and 59,000-82,000/s after. Other work on the machine decided those runs.

**What failed.** One variant ignored the bytes of appends below 1 KiB, to leave ordinary chat untouched. The tester's script then had 46-140 ms in four runs, and 5.5 and 6.7 s in two.
Probably, slow cores then stay below the load threshold. A target for the commit time was not tried, because a long round trip would take all credit.

## What remains

- Programs with one subject or address whose connections have the same concurrency share a pool, as before.
- A source gets one turn for each of its pools, of which it can have eight. A client with many subjects or addresses counts as many.
- A connection's first write is not scheduled, and a connection that carries several subjects waits in the pool of its last write.
- Under one subject, the flood of small appends gives the chat a p99 of 0.8 s, and of 9 s with 32 requests on each connection.
- The credit stops falling at about 13 MB/s for each leader's shard, and it does not follow the disk's latency. A slower disk was not tested.
- All writers share one schedule of `Retry-After`, and a leader's one queue for an exhausted budget.
- Many streams that together fill the disk get every writer refused. That happened with a `tmpfs` of 4 GB.
- Writes above 64 KiB, the memory of waiting writes, and a saturated disk are not shared by source.
