# Batching in the worker, and what caused its slow requests

Unless stated otherwise: three nodes of two cores on one machine, chat traffic over HTTP/2, single runs of 8-12 s.
CPU is the three servers' process time divided by the delivered appends, warm-up included. The machines were shared, and
equal runs differ by up to 20% in CPU and 3x in p99, so only the large effects below are established.

## Problem

The baseline used 81-84 µs for an append at 60,000/s, with p99 between 50 and 220 ms. Each node made 11,000 peer writes
and 1,600 WAL syncs a second, and 40% of its CPU was in the kernel. A worker ran a turn for every wake-up, so batches
only grew once it was saturated.

## Batching

| Option, with hyper | CPU at 60,000/s | p50 |
|---|---|---|
| A turn for every wake-up | 81 µs | 2-4 ms |
| Sleep when idle, until the cycle has lasted 0.5 ms | 73 µs | 3.9 ms |
| The same, 1.5 ms, above 50% utilization | 59 µs | 5.3 ms |
| The same, above 30% utilization | 56 µs | 6.2 ms |
| **One turn for each cycle, 1.5 ms, above 30%** | 58 µs (82 µs with the limit at zero) | 8.2 ms |

Sleeping when idle was not enough on separate machines: a cycle still had several turns, each with its own writes. With
a 6 ms cycle, a node of 24 wrote to its peers 8,700-12,200 times a second. With one turn for each cycle, a 4 ms cycle
gave 6,000-7,400. The cost is latency under load: about 5 ms at the median. At 2,000 appends/s the pause is zero and p99
was 2.6 ms.

## The tail

The slow requests came every two seconds, with the checkpoints. The guesses, in order:

| Guess | Test | Result |
|---|---|---|
| WAL syncs wait behind the checkpoint's sync | Data directory on tmpfs | Wrong: the same spikes |
| Capturing or freeing a checkpoint blocks the worker | Timed each call | Wrong: a few calls of 4-8 ms |
| Page faults | Timed each poll | Right: polls came in multiples of 8 ms, the cost of one fresh huge page in this virtual machine. mimalloc purged each checkpoint's buffers and faulted them in again. It now keeps freed pages for 5 minutes. |
| Small pages would spread that cost | Huge pages off | Worse: p99 1,490 ms (one run, on a busy machine) |
| The checkpoint thread takes the workers' CPU | A profile for each core in 20 ms steps | Partly: at any niceness tried, Linux put **both** workers on one core while the checkpoint had the other. Workers are now bound to cores; p99 went from 110-176 ms to 42-78 ms, in a build that also had the new HTTP layer. |
| Niceness 12, or zstd level -3 or -20, for checkpoints | Ran each | No effect on p99 that stood out from the noise. Not kept. |
| Row loads wait for a lock that the checkpoint holds | Read the code | Wrong |
| The load generator itself | Its lag report: p99 40-75 ms | Right. The S3 stand-in shared its cores and faulted in huge pages for every new thread of an upload burst. With huge pages off in that process, p99 was 21 ms. |

The last row took longest to find, because the generator's lag had been filtered out of the summary being read.

## Followers apply in batches

After that the profile was flat, and mostly cache misses: `memmove` 8%, `malloc` 5%, the row cache 3-4%. A follower now
applies 16 KiB of log at a time, or on the leader's heartbeat. Three alternating pairs at 100,000/s gave 51.7 to 50.6,
54.7 to 51.1 and 45.9 to 46.1 µs, and a lower p90 in each pair. That is a small gain, near the noise.

## On separate machines

24 machines of 4 cores at 400,000 appends/s, two workers each. Their traffic goes through user-space tunnels, and the
round trip grows with the packet rate: 2-3 ms when idle, and the values below under load. An append crosses three round
trips and about seven cycles, so a shorter cycle costs more in the network than it saves.

| `node.max_batch_delay` (generator tick) | Packets/s sent by a node | Round trip p50 | Delivery p50 | p99 |
|---|---|---|---|---|
| 1.5 ms (1 ms) | 13,000-24,000 | 11-22 ms | 54-58 ms | 181 ms |
| 5 ms (4 ms) | 13,000-19,000 | 4-7 ms | 50-58 ms | 107-238 ms; 59-71 ms in the last seconds |
| 7 ms (4 ms) | 10,000-14,000 | 4-11 ms | 62 ms | 105-108 ms |

These runs had up to five appends in flight for each producer. With one, a latency near the 30-100 ms gap between
appends made queues grow for seconds. Moving the data directory to tmpfs left the latency of a resume at 50 ms, so fsync
is not the cause. With hyper, the servers also sent about one packet for each event to the clients, and fell behind.

A 21-minute run with a 4 ms cycle had a p50 of 55 ms and a p99 of 110 ms, and then ended in a retry storm.
[Peer connections](peer-connections.md) continues from here.

## Distance to the roofline

The roofline from microbenchmarks of hyper and raft-rs was 36-57 µs for a delivered append. The system, with its own HTTP
and Raft code, uses 41-52 µs at 100,000/s. The parts are cheaper alone than together (Raft 1 µs, apply 1 µs on each
replica): an append is copied and allocated anew in each of its seven messages, into memory that has left the cache.
Checkpoints, mostly zstd, take 14%. [CPU per append](cpu-per-append.md) continues from here.
