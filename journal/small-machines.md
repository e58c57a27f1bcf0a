# Packets on small machines

## Problem

With ordinary stream names, 96 machines of one core carried 98,000 of 400,000 appends/s. Each pair of client thread and node has 174 appends/s,
too few to fill a batch of 1 ms, and a node's 4,200 appends/s are a light load for the [write delay](write-delay.md), which follows the operation rate.

## Questions for several machines

Loopback cannot answer these, because there the sender pays for its own packets.

1. What does a packet cost outside the process, and does a worker's run-queue delay show that cost? One cell of nine one-core
   machines with 24 generator threads and 37,500 appends/s has the same load for each node and socket as the 96, so it is enough.
2. Do 96 such machines then carry 400,000 appends/s with ordinary names?
3. On machines of two cores, do two workers gain as much? One cell of nine with 75,000 appends/s stands for 48 machines.

All machines are virtual, on shared hosts, with user-space tunnels as their network. The load is routed chat on shared HTTP/2 connections, without TLS,
idle tails or history reads. Packet counts are a node's own sockets' (`ss -ti`), without the tunnel's. Short runs last 10-12 s after a warm-up of 9 s.

## Diagnosis

`fe32525d` on one cell of one-core machines, single runs:

| Appends/s | Idle | Stolen | The node's CPU | The worker waits for the CPU | Segments/s in and out | p50 / p99 (ms) |
|---|---|---|---|---|---|---|
| 9,000 | 8% | 24% | 20% | 52% | 8,800 | 22 / 467 |
| 37,500 | 3% | 27% | 26% | 63% | 9,400 | 115 / 8,900 |

**The machine is saturated at any load.** A node sends as many packets as the core can carry, at about 70 µs each, and the appends themselves need a fifth of it.
Most of the stolen time is the packets' too: it fell to 1% when they did. The run-queue delay shows this clearly, and the operation rate does not.

## The server: long cycles

They are `e5a97bfc`, and the clients' and the generator's changes are `8675a686` and `44aad25d`.
The share of the time in which the workers wait for a CPU sets the cycle's length, from 1 ms at 17% to 20 ms at 50%. The rule is proportional, so it cannot wind up, and
a longer cycle lowers its own input. A cycle reads everything, runs the worker, syncs the WAL and then writes each socket once. A leader's appends and its responses as
a follower share one packet, so a node sends one packet for each peer and cycle.

These are single runs with fixed lengths, on one set of one-core machines at 37,500/s, all with the new generator unless stated. Counts are for each node and second.

| Server | Idle | To clients | Their bare ACKs | To peers | WAL syncs | p50 / p99 (ms) |
|---|---|---|---|---|---|---|
| `fe32525d` | 4% | 3,450 | 1,580 | 1,560 | 434 | 38 / 89 |
| 3 ms | 17% | 3,010 | 1,240 | 1,380 | 244 | 28 / 76 |
| 6 ms | 25% | 2,590 | 1,000 | 920 | 155 | 32 / 69 |
| 10 ms | 36% | 2,260 | 950 | 640 | 107 | 37 / 79 |
| 15 ms, and clients wait up to 40 ms | 55% | 1,460 | 530 | 430 | 72 | 53 / 90 |
| 6 ms, and a connection holds its output until the cycle's tasks have run | 33% | 1,840 | 460 | 930 | 157 | 27 / 64 |
| The same without the wait for the WAL sync | 32% | 1,810 | 480 | 940 | 155 | 29 / 90 |
| The same at 3 ms, where sparse sockets wait up to 2.5 cycles | 21% | 1,890 | 480 | 890 | 274 | 27 / 86 |
| Held output, and the length follows the pressure, up to 10 ms | 24% | 1,840 | 410 | 1,210 | 203 | 25 / 64 |
| The same at 75,000/s | 20% | 2,140 | 670 | 1,060 | 181 | 29 / 73 |

Twice the load then costs hardly any more packets. The wait for the sync gains little here, where a sync takes less than the writes to clients. It is kept for slower disks,
on which each response would otherwise miss its cycle.

With two workers, a message between them waited for the next cycle. A barrier now keeps them in step. Three alternating runs on two-core machines at 75,000/s, with the new generator:

| Server | Idle | To clients | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| `fe32525d` | 14-17% | 3,710-4,390 | 27.9, 30.2, 28.2 | 78, 105, 82 |
| Long cycles | 47-51% | 3,190-3,610 | 24.3, 22.5, 25.2 | 62, 78, 121 |
| With the barrier | 54-56% | 2,890-2,950 | 22.5, 23.6, 23.0 | 54, 105, 66 |
| `node.threads=1`, without polling | 48-55% | 2,830-3,180 | 21.1, 19.3, 20.6 | 55, 106, 81 |

The idle column is in percent of one of the two cores. The p99 follows the hosts: in both runs with 105 ms, the generator itself lagged by 20 ms.

## The clients: wait for the previous response

A batch below 8 KiB waits for the first result of the previous one to its node, for at most 20 ms. The interval then follows the node's latency, and requests and responses
alternate, so each carries the other's TCP ACK. The Rust client waited 2 ms, the TypeScript client about 6-9 ms, and the Python client already 20 ms.

| Single runs at 37,500/s | Requests/s to a node | Idle | p50 / p99 (ms) |
|---|---|---|---|
| Cycles of 6 ms; no wait | 3,890 | 11% | 32 / 87 |
| Up to 20 ms | 1,240 | 25% | 32 / 69 |
| The same with one append in flight for each producer | 1,160 | 25% | 37 / **4,800** |
| With held output: up to 20 ms | 1,450 | 33% | 27 / 64 |
| With held output: up to 10 ms | 2,130 | 25% | 25 / 65 |

The cost: two producers that each await their appends to one distant node now take turns, for up to 20 ms instead of 2.

**The generator changed too, and that is no gain of the server.** With `--batch-interval` it follows this rule, has four appends in flight for each producer, and gives a probe 150 ms, like the Rust
client. Its fastest producers append every 25 ms, so with one in flight they fall behind for good once an acknowledgement takes longer. That also explains why an earlier attempt to lower the
write delay's threshold took the p99 to seconds. The Rust and Python producers pipeline. The TypeScript producer merges its waiting values instead, which the generator does not imitate.

## 96 machines of one core

400,000 appends/s from twelve generators of two threads, with `--routing leader --batch-interval 1ms --timer-resolution 1ms --share-connections --streams-per-connection 10000`.
The runs alternated on one set of machines, and lasted 20 s after a warm-up of 10 s, with `--drain-timeout 3s`. The new server also has [compression](peer-compression.md), one
[connection](peer-connections.md) for both directions and the new row tables, so this is not the gain of long cycles alone. Its pressure still began at a wait of 10% instead of 15%.

| Server | Generator | Appends/s | p50 | p99 | TCP segments for each append, with the tunnel's |
|---|---|---|---|---|---|
| `fe32525d` | `fe32525d` | 127,000; 77,000; 116,000 | 10-12 s | 23 s | 16, 26, 18 |
| `fe32525d` | New | 13,000, and six nodes [crashed](#a-crash) | 14 s | 23 s | |
| `fe32525d` | New, 10 of the 12 generators | 332,000 of 333,000 | 0.6 s in one generator | 9 s in that one | 5.5 |
| Cycles up to 10 ms | New | All | 67 ms | 3.2 s | 3.1 |
| Up to 20 ms, by `node.max_batch_delay=2ms` | New | All | 63 ms | 1.9 s | |
| The same, and clients wait up to 40 ms | New | All | 60 ms | 1.9 s | 2.8 |
| Up to 20 ms | New | All; all | 57; 58 ms | 2.2; 2.3 s | 2.5 |
| The same for five minutes | New | 399,700 | 56 ms | 2.1 s | 2.6 |

**The throughput is reached, and the goal of a p99 of 150 ms is not.** The five minutes also failed: 37,757 of 124 million appends were unacknowledged 3 s after the end, three streams were not delivered by then, and one node crashed early.
No run reported a wrong byte. Several further runs are missing because their generators finished the setup too late, among them the new server with the old generator, and plain clients.
In the latter, seven of twelve generators offered 117,000/s, and got 77,000/s at a p50 of 8 s.

From second 44 to 140, the p99 of most seconds was 0.12-0.4 s. It was seconds before that, and again in most of the second half. The causes are only partly known:

- About seven machines lost 30-65% of their time to their hosts. Clients suspend a node that is silent for 200 ms, and send its appends to random nodes, which connect to further peers. That was 0.7% of all attempts.
- [Leader weights](leader-weights.md) moved 25-55 leaderships a second, and appends around a move took over 230 ms. The weights compare commit delays, which now include each node's own cycle.
- Ten seconds after the load began, nearly all nodes stalled at once. The first checkpoint is a guess.

### A crash

A node panicked with `a ready queue is not empty`. The promotion of a group's last waiting refresh left the group in the list of low priority. `fe32525d` has that defect too, and it needs a refresh that waits for a second. `9c58f24e` fixes it.

## Many nodes on one machine

`scripts/benchmark/packets.py`, with 34,000 single appends/s and one in flight for each producer. These are three alternating runs of `8d494aa2` without and with long cycles.
**The host took up to four cores in the first two pairs, and always more from the older build,** so only the third pair compares.

| Nodes on six cores | Cycles | Appends/s | Segments for each append | Of these, peer messages and their ACKs | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|---|
| 36 | Short | 8,000; 26,300; 34,000 | 11.1; 3.9; 3.7 | 4.7; 1.8; 1.1 | 27,000; 5,100; 64 | 38,500; 16,900; 2,470 |
| 36 | Long | 25,600; 30,900; 33,400 | 3.0; 2.8; 3.7 | 1.0; 0.5; 0.9 | 3,700; 420; 26 | 13,900; 8,500; 1,950 |
| 6 | Short | All | 1.7; 2.4; 3.0 | 0.2; 0.3; 0.4 | 27; 13; 6.0 | 391; 61; 15 |
| 6 | Long | All | 1.9; 2.4; 3.0 | 0.1; 0.2; 0.3 | 22; 12; 6.3 | 152; 28; 12 |

The goal for 36 nodes, 2.5 times the p99 of six, is missed: at 150-165 µs for each append, that machine's six cores are full. Three quarters of the segments are the clients', which send each append alone.
On a faster but busy machine, and before links were compressed, one run of 5 s had a p99 of 25 ms with long cycles and 451 ms without.
There, `3ffcb39b` later had 922 and 24 ms, `fe32525d` 348 and 1,253 ms, and `fe32525d` with six nodes 6.2 ms. An append took 157-159 µs instead of 117-127, which leaves no slack.

## Cost elsewhere

Three nodes of two cores, on a machine with a load average of over 100, so these runs show only whether long cycles begin:

| Load | Cycle | p50 / p99 of `fe32525d` (ms) | New |
|---|---|---|---|
| 2,000/s, two runs | None | 1.2-1.5 / 11-12 | 1.4-1.9 / 14-17 |
| 100,000/s, unrouted | 1-4 ms | 8.8 / 25 | 22.5 / 59 |
| 300,000/s offered, routed | 2-8 ms | 229,000/s stored | 203,000/s stored |

Each hop of an unrouted append waits for a cycle, and at those rates the packets are full anyway. So long cycles now end between 40,000 and 60,000 operations a second for each worker, and begin at a wait of 15% (`e2361b3b`).
These runs compare all of `3ffcb39b` with `fe32525d`, at a load average of 18-37. No node reported a long cycle in any of them.

| Load | `fe32525d`: p50 / p99 (ms) | `3ffcb39b` |
|---|---|---|
| 2,000/s | 1.1 / 3.0 | 0.9 / 2.2 |
| 30,000/s over HTTP/1.1, two runs | 4.2 / 8.8; 4.2 / 9.5 | 4.5 / 11.4; 4.0 / 7.8 |
| 100,000/s | 5.7 / 11.3 | 5.9 / 12.2 |
| 300,000/s offered, routed | 250,000/s stored | 222,000/s stored; all of it in a later run |
| The write pause after a kill | 116 ms | 86 ms |

A history check of 150 s with four nodes on three cores, 4,000 operations/s and ten kinds of faults found no violation. The simulator does not run the server's cycles.

## Wrong guesses

- A cycle was meant to write each client once, but wrote twice: a delivery woke the connection before the batch's task had produced the acknowledgement.
- Ten milliseconds were enough for nine machines, but not for 96, whose hosts were busier. Those sat at the limit with 10% idle time.
- The guard against slowing a sequential client first counted only the clients' operations. A slow node that had lost its leaderships then returned to short cycles, and saturated itself as a follower.

## Not built

| Lead | Why |
|---|---|
| Sending to the second follower less often | Every link already carries one packet in a cycle. With three zones, only a third of the links could be silent in both directions, which is about 6% of a node's packets, and a slow first follower would no longer be masked |
| Commit notices on later messages | They already travel on the next append or heartbeat |
| One long request for each node | A batch's head and its results already share packets, so it would save parsing and no packet |
| Idle groups that send nothing | Under load, their heartbeats share the cycle's packets. An idle one of 36 nodes still sends about 450 segments/s |

## Next

[The tail on small machines](tail-on-small-machines.md) continues with items 2, 3 and 5.

1. Repeat the small cluster's runs three times on a quiet machine, and the pause after a `SIGSTOP`. The saturated rate was 11% lower in one pair, without long cycles.
2. The p99 on 96 machines. Subtract a node's own cycle from the commit delay that its weight follows. Find the 230 ms of a leadership move. Let a client send a silent node's appends to a replica of the same cell.
3. Profile a one-core node during its first checkpoint and during uploads, and pace both by the same pressure.
4. The worker's CPU time at 4,200 appends/s was 0.28 cores on the 96 machines, and 0.18 on nine without compression. Separate the hosts' share from the compression's.
5. Run the whole peak on 48 machines of two cores, with TLS and tokens. One worker for each node had a median 2-4 ms lower than two.
6. Plain clients, with `peer.max_mesh_nodes=0` and long cycles together. A forwarded append waits for a cycle at each hop, and its producer has one in flight.
7. Count stolen time as pressure, and let the few idle groups of a node in a large cluster share its heartbeat's packet.
8. Compare the TypeScript client's merging with pipelining at these latencies.

## Rules in detail

The [manual](../docs/architecture.md#long-cycles) leaves out these details.

On a small machine, packets can cost more than the appends in them, and much of that cost lies outside the process. A node therefore
[measures](../crates/server/src/cpu_pressure.rs) how long its workers wait for a CPU. When they wait for more than a sixth of the time, it runs
[long cycles](../crates/server/src/pacing.rs) of 1 ms, which grow to 20 ms as the wait approaches half of the time. A long cycle reads all sockets, does all
that follows on this node, including the WAL sync, and then writes each socket once. A node's packets then depend on its sockets and its cycle, and no longer on its appends.
A node with very few operations, or with over 60,000 a second for each worker, gains nothing from them and runs none. The measurement needs Linux's `/proc/thread-self/schedstat`.

| Key | Default | Meaning |
|---|---|---|
| `node.max_batch_delay` | `1ms` | Scales all batching. A busy node sleeps for up to half of it, and delays a small write to a busy socket by up to 5 times it. A node that is [short of CPU time](../docs/architecture.md#long-cycles) runs cycles of up to 20 times it, or 20 ms. `0ms` disables both. At most `10ms` |
| `node.busy_polling` | `true` with more cores than `node.threads` | Above about 5,000 appends/s per worker, idle workers poll instead of sleeping. That saves 1.5-2 ms, and shows as CPU use |
