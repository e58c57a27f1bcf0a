# One rule for writing to a socket

## Problem

With the [admission tick](admission-tick.md), the peak had a p50 of 17 ms on a ring and 20 ms in a cell, and unrouted clients a p99
of seconds. One tick had two jobs, batching work and limiting packets, so it could not be shortened. And the ring, which had been
chosen to save packets, could not survive a kill at the peak: its two heirs saturated, with a p99 of 0.4-2 s for as long as the node was down.

All runs are on 12 virtual machines of 6 cores in one cell, at 400,000 appends/s with one in flight, unless stated.

## Diagnosis

| Question | Method | Answer |
|---|---|---|
| Does TCP hold data back? | `ss -ti`, 20 samples of each socket | No. The congestion window was full in 2 of 600 samples of peer sockets |
| Who gets the packets? | The same, on six nodes | Clients: 19,000-24,000 a second from each node. Active tails were scattered over 200 connections of 1,000 streams |
| Why are workers late? | `perf` with context switches | They run half of the time and are preempted for another 13%, although a third of the machine is idle. Switches and wake-ups are a sixth of their samples |
| Would two-way peer connections help? | A C program on five machines | 15% fewer packets, and no consistent change of the round trip. Not built |
| Is the generator right? | Reading it | No. A batch interval of 1 ms was rounded up to 2 ms (`56c6404`) |

The generator's fix and `--streams-per-connection 10000` are in all rows below. They are no gain of the server.

## Options

`1eafaf9` switches between these while it runs, every 3-4 s, with ejection off. Each row has 2-6 s of data, so its p50 repeats
and its p99 does not.

A packet's cost is expressed as the total delay that it is worth. A socket is written when its waiting messages, times the time
since its last write, reach that cost. With a message rate λ the interval is √(cost/λ), which minimizes the sum of delays for a given sum
of packets. It needs no knowledge of which socket is a follower, a forwarding link or a proxy.

| Routed batches, 3 workers; cumulative | Packets/s sent | Server cores | p50 (ms) |
|---|---|---|---|
| The admission tick | 18,300 | 1.80 | 15.9 |
| Frames are decoded by the worker that needs them | 18,400 | 1.73 | 15.8 |
| Peer writes cost 16 ms, and client writes about 25 ms | 12,700 | 1.85 | 14.4 |
| A busy worker never parks in `epoll`, and sets no timer | 12,700 | 1.72 | 13.8 |
| It polls with `sched_yield` instead of sleeping | 13,200 | 2.90 | 12.7 |
| A tick of 0.5 ms | 13,600 | 2.83 | 11.6 |
| The same in a later, quieter run | 14,600 | 2.98 | 9.9-10.8 |
| A tick of 0.2 ms | 15,200 | 2.86 | 9.7 |

| Rejected | Result |
|---|---|
| A thread of its own for all peer sockets | 13.8 ms against 13.8 |
| Decoding frames on the destination worker | 0.1-0.4 ms less when routed, and up to 2 ms more when not |
| Binding workers to cores | 0.2 ms less with 3 workers, 0.9 ms more with 4 |

| Unrouted single appends, 4 polling workers | Packets/s sent | p50 (ms) | p99 (ms) |
|---|---|---|---|
| A tick of 0.5 ms; peer writes cost 16 ms | 21,500 | 34.0 | 922 |
| The same with 64 ms | 16,900 | 28.4 | 942 |
| A tick of 0.2 ms; 32 ms | 17,800 | 28.2 | 213 |
| The same with 64 ms | 16,000 | 23.8 | 59 |
| The same with 128 ms | 14,000 | 23.8 | 59 |

Waiting longer lowers the latency, because the network's own delay grows with the packets. The design's guess that no later hop should
wait was wrong for this network.

## Choice

`56c0a47` has one cycle that serves peers and clients alike, the rule for both, and polling where the node has more cores than workers.
It deletes the client tick, the last worker's write for all, the precise timer, and the ring as a layout for new clusters. Workers also
add to a link's batch while another one writes it.

| That commit, in turns of 5 s | Routed p50 / p99 (ms) | Server cores | Unrouted p50 / p99 (ms) |
|---|---|---|---|
| Polling, cost up to 72 ms | 11.6 / 30 | 3.07 | 22.7 / 146 |
| Polling, cost up to 144 ms | 11.9 / 32 | 3.11 | 22.4 / 66 |
| Sleeping, cycles of 0.5 ms | 13.4 / 45 | 1.91 | 26.9 / 155 |
| Sleeping, cycles of 0.25 ms | 12.4 / 35 | 1.98 | |

Polling uses a core that would be idle, and any other thread takes it at the next yield. `node.busy_polling=false` is for machines
that are billed or scaled by CPU use.

## Later changes

| Commit | Change | Result |
|---|---|---|
| `3e9727c` | Nodes with many peers double the cost of a packet, and polling follows each worker's load | [The peak](peak-with-routing.md) |
| `2ecd7c3` | No write waits at the lowest load level, and a small cluster's writes wait at most 2 ms | In two local runs, the p99 of 2,000 appends/s fell from 2.6-3.1 to 1.1 ms, and the p50 of chat beside 50,000 readers from 9.3 to 6.3 ms |
