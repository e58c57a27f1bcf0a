# Packets and waits in a large cluster

## Problem

On 24 machines, 400,000 appends/s had a delivery p50 of 55 ms and a p99 of 110 ms, with the servers using 26 of 96 cores.
[A shorter cycle](worker-pacing.md#on-separate-machines) made the round trip longer, and a longer one made the waits longer.

All runs below are chat traffic at 400,000 appends/s on virtual machines whose network is user-space tunnels. Packets are
those that one server sends. The hosts are shared, so p50 and packet rates repeat well and p99 does not.

## Where the time went

| Part, with a 4 ms cycle on 16 machines | Time | Source |
|---|---|---|
| Three round trips | 17-22 ms | Measured beside the load |
| About eight stages, each waiting for a cycle and then for the rest of that cycle's work | 20-25 ms | Estimated from the cycle's measured work, 1.75 ms at the median |
| The generator's ticks | 3 ms | Its setting |
| The WAL sync itself | 0.5 ms | Measured |

There are more stages than hops. A message for another worker waits for that worker's cycle, and so does a finished sync.
The cycle therefore has to be short, and something else has to limit the packets.

## The network alone

A small program wrote to 64 connections every 4 ms between two machines.

| Traffic | TCP segments/s, including the tunnel's | Cores | Round trip |
|---|---|---|---|
| None but the probe | 1,400 | 0.1 | 1.6 ms |
| 100 B, one direction for each connection | 44,000 | 0.77 | 1.9 ms |
| 100 B, both directions on each connection | 23,000 | 0.46 | 1.5 ms |
| 85 MB/s on 16 connections | 73,000 | 0.5-0.7 | 1.9 ms |
| Saturated, at 220-250 MB/s | 200,000 | 1.4-1.7 | 70 ms |

This misled: between two machines the tunnel merges the packets of one burst. With 15 to 30 peers it cannot, and its two
threads were each 65-75% busy. The guess that 12 machines of 8 cores would be enough by themselves, with a quarter of the
node pairs, was wrong too. The connections of a node are its workers times its peers, about 45 in every shape, and that
cluster fell seconds behind.

## Options

An experimental build changed these parameters while it ran, 5 s for each, on 16 machines with three workers and delayed
acknowledgements. In it, one worker owned each shared connection and the others handed it their messages.

| Cycle | Writes: Raft / other peers / clients | Connections | Packets/s | Round trip | p50 |
|---|---|---|---|---|---|
| 4 ms | Every cycle | For each worker | 18,300 | 5.5 ms | 44 ms |
| 1.5 ms | 3 / 4.5 / 3 ms | For each worker | 21,700 | 5.7 ms | 36 ms |
| 1 ms | 3 / 6 / 4 ms | For each worker | 17,900 | 6.1 ms | 37 ms |
| 2 ms | Every cycle | Shared | 16,600 | 4.2 ms | 36 ms |
| 1 ms | 2 / 3 / 3 ms | Shared, except for Raft | 20,100 | 5.5 ms | 33 ms |
| 1.5 ms | 1.5 / 3 / 3 ms | Shared | 14,800 | 4.0 ms | 32 ms |
| 1 ms | 2 / 3 / 3 ms | Shared | 14,700 | 3.8 ms | 31 ms |

A short cycle with paced writes gains 8 ms alone, and so does sharing. Together they gain 13 ms. These had no clear effect
on latency, on 15 of those machines:

| Change | Result |
|---|---|
| Writing Raft messages more often than the others | p50 29 ms against 28-30. Not kept, so there is one interval |
| A cycle of 0.5 ms | p50 28 ms, for 0.1 cores more |
| Aligning the cycles of a node's workers | p50 32 ms, and 2% fewer packets |
| Binding workers to cores, away from the tunnel | One promising sample; no difference in three repeats |
| CUBIC instead of BBR | No difference |
| Clearing `TCP_QUICKACK` on incoming peer connections | 10% fewer packets, and a round trip 0.6 ms shorter. Kept |

Reasoned about, not built: one connection for both directions would remove the remaining acknowledgements, an estimated tenth
of the packets, but needs a protocol for simultaneous opening and closing. Compressing frames would cost the workers about as
much CPU as it saves the tunnel.

## Choice

Workers encode into buffers of their own, and add whole frames to a queue that they share. Any worker writes the queue once
its interval has passed, so no message waits for an owner. Client connections are served once in each interval, between two
turns of the worker, so that each gets one write.

| Alternating runs of 10 s, 16 machines | p50 | p99 | Packets/s | Server cores for each node |
|---|---|---|---|---|
| Before, with a 4 ms cycle and a 3 ms generator tick | 49, 50, 50 ms | 95, 101, 93 ms | 21,000 | 1.45 |
| After, with default pacing and a 2 ms generator tick | 35, 35, 34 ms | 77, 80, 69 ms | 13,000 | 1.6 |
| After, `node.max_batch_delay=1ms` | 32 ms | 69 ms | 17,000 | 1.65 |
| After, `node.max_batch_delay=700us` | 36 ms | 112 ms | 20,500 | 1.75 |

Sharing hurts a small cluster, where packets are few and a Raft message otherwise arrives at the worker that needs it. On four
loopback nodes at 60,000/s, p50 went from 10 to 14 ms. It is therefore on only from eight peers. A node decides at startup,
because changing the connection of a running worker could reorder its messages; a cluster that grew gets it with its next restart.

Without sharing, three loopback nodes at 60,000/s had a p50 of 8.1, 8.1, 9.2, 7.5 and 8.1 ms before, and 9.5, 8.8, 9.0, 8.0 and
8.0 ms after. The first two pairs also showed 10% more CPU and the other three none; turning the delayed acknowledgements off
again made no clear difference. At 2,000/s, p50 was 1.1-1.3 ms before and 1.3 ms after. That machine was heavily loaded.

With six workers instead of three, each was below the utilization at which the cycle grows, and a node sent 31,000 packets a
second at a p50 of 37 ms. With shared connections, the utilization is now multiplied by half the worker count, at most by three.
That correction came after the runs on separate machines.

## What remains

Every set of machines had at least one that lost 0.5-2 cores to its host. On the worst, a sleep overshot by 2 ms at the median
and the round trip was 24 ms; on a quiet one they were under 0.25 ms and 3-5 ms. Nearly a fifth of the appends have a given one of
16 nodes as writer's gateway, leader or reader's gateway, so the slowest node sets the p99. Twelve nodes reached 56 ms.

## The full run

A rehearsal of two minutes on twelve machines, with the faults 15 times faster, had a p99 of 96 ms and at worst 565 ms in one
second. It misled. In [30 minutes on another twelve](peak-of-release-0.1.md), p99 was 2.4 s. A check for stolen CPU time just before
the run showed at most 0.25 cores on any server; during the run one lost up to 0.96. The last 15 minutes had far less shedding.

An earlier run of 30 minutes, on 24 machines and before [the new shedding](overload.md), collapsed to 26,000 appends/s after a
network interruption and stayed there. This one returned to its usual latency after every episode.

## One connection for both directions

With a connection for each direction, a third of the peer segments were bare TCP acknowledgements.

| Design | Why not |
|---|---|
| Send on any connection that the peer has opened | The old machine of a moved node also connects with that ID, and would get the new one's messages. Only connecting to the address shows who has it |
| The lower ID connects, and the other waits or is refused | A firewall that blocks new connections in one direction would cut both |
| **Both connect as before. The lower ID names its connection in an ack, and the other moves there** (`4605f17c`) | Chosen. The move takes one round trip and loses nothing. Until then, and between nodes that differ in `peer.share_connections`, nothing changes |

Alternating release builds, three runs of 8 s without compression, in the setup of [peer compression](peer-compression.md#choice). Segments are those of all peer
sockets, from `ss -ti`. Noise changed the batch sizes between runs, so the ratio to the writes is the figure that repeats.

| Load | Segments for each append, before | After | For each write, before | After | Sockets |
|---|---|---|---|---|---|
| 3 nodes, 2,000/s | 4.75, 1.83, 4.98 | 3.07, 4.43, 3.50 | 1.42-1.49 | 1.26-1.28 | 12, then 6 |
| 9 nodes, 18,000/s | 4.62, 1.47, 4.93 | 2.96, 4.26, 3.61 | 1.39-1.48 | 1.25-1.27 | 116-120, then 58 |
| 3 nodes, 30,000/s, unrouted | 0.18, 0.07, 0.19 | 0.11, 0.14, 0.13 | 1.40-1.50 | 1.08-1.10 | 12, then 6 |

That is 12-15% fewer segments on lightly loaded links, and a quarter fewer on busy ones. CPU time and latency did not differ beyond the noise. The guess that
no bare acknowledgement would remain was wrong. The likely cause is that Linux acknowledges every second segment at once, and a link often has two writes before its answer.
The cost is that a failure now loses the messages of both directions. Both ends already got a link reset for either.

Next things to try: one write in each cycle, which should remove most of the remaining acknowledgements; and reading without the lock that a writing worker holds, if
profiles of nodes with many workers show it.
