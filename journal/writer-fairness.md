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

## What remains

- Programs with one subject or address whose connections have the same concurrency share a pool, as before.
- A source gets one turn for each of its pools, of which it can have eight. A client with many subjects or addresses counts as many.
- A connection's first write is not scheduled, and a connection that carries several subjects waits in the pool of its last write.
- Beside a flood of appends of several kilobytes, a few of the other writers' appends still get 503. All writers share one schedule of `Retry-After`, which the flood extends to 7 s. That is the
  likely cause of the p99 of 16-27 s, and was not confirmed. A schedule for each class is the next thing to try.
- Writes above 64 KiB, the memory of waiting writes, and a saturated disk are not shared by source.
