# The admission tick, and what limits the peak

## Problem

In release 0.1, each worker [paced its own cycle](worker-pacing.md) and each peer connection [its own writes](peer-connections.md).
An append waited at every hop, for unrelated timers. On 12 machines the median was 30 ms, where the round trips allow 7-10 ms.

## Options

Commit `5181b3e` can switch between these at run time, and `8ce9f74` fixes the choice. Three 2-core nodes on one virtual machine,
100,000 unrouted chat appends/s, three machines with one run of 8 s each. CPU is summed over the nodes.

| Option, with a tick of 1.5 ms | p50 (ms) | CPU for each append (µs) |
|---|---|---|
| Release 0.1's pacing | 8.4-10.1 | 32-38 |
| Admit clients at one tick for the node, and wake at once for every other event | 4.3-4.8 | 43-47 |
| The same tick, and one cycle for each tick | 8.4-9.7 | 32-38 |
| **The same tick, and two cycles for each tick** | 6.4-7.7 | 34-42 |

The guess was that batches which form at admission stay together, so that no later stage needs to wait. They do not: a batch splits
by leader and follower, and each part wakes a thread. Over HTTP/1.1 that option took 125-135 µs instead of 79-93 µs. On 12
machines it had the same latency as two cycles, with more CPU.

| Tick (six runs of 16 s) | p50 (ms) | p99 (ms) | CPU (µs) |
|---|---|---|---|
| Release 0.1 | 8.1-8.9 | 21-41 | 28-33 |
| 2 ms | 7.9-9.0 | 35-55 | 32-37 |
| **1 ms** | 4.8-5.3 | 24-45 | 38-42 |

A saturated worker does not sleep, so the extra CPU is spent only while it is free. In both versions the p99 comes from a few seconds with
50-100 ms, whose cause was not found.

## Twelve machines

12 machines of 6 cores, 400,000 appends/s, one append in flight, routed batches, no idle streams. These are single runs of 20-60 s.
The hosts took 0.2-0.55 cores from the average machine and up to 2.6 from one, which changes results by more than most rows differ.

| Change, cumulative | Packets/s sent by a node | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Routing and credit, old pacing, 4 threads, 4 peers, 2 ms client batches | 14,000 | 27.3 | 1,466 |
| A tick of 1.5 ms | | 23.8 | Seconds |
| Each client thread uses two leaders, and one connection for reads and writes | 7,000 | 21.6 | 500 |
| 2 threads, 1 ms client batches; a tick of 0.5, **1** and 2 ms | | 14.5, **14.0**, 15.4 | 112, **116**, 187 |
| [Cells](cells.md): 8 peers | 16,000 | 19.2 | 80 |
| 2 million idle tails | 18,500 | 20.4 | 522 |

- **Packets set the latency.** A user-space tunnel carries them, and the kernel's estimate of the round trip is 8-12 ms under load,
  against 1-2 ms at best. Fewer threads are faster, because they send fewer and larger packets. Cells double the writes to peers.
- **The p99 is a cliff.** The fastest producers append every 25 ms and wait for each answer. Where a path takes longer than that on
  average, their backlog grows for the whole response. In the last row a resume, which has no backlog, has a p99 of 60 ms.
- **Heartbeats of idle tails** are 11,000 writes a second for each node if each has its own timer. Since `883e42e`, a connection sends them in
  16 batches for each interval. The last two rows show what remains; there is no run that differs by this change alone.
- **The profile is flat.** Context switches take 10%, `memmove` 7% and the checkpoint's compression 8%. No function of ours takes over 2%.

Not tried: one connection for both directions between two nodes, which would carry TCP's acknowledgements with data; sending to the
second follower less often; smaller cells; profile-guided optimization. [Compression](peer-compression.md) made the latency worse.
