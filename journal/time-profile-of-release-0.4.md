# Where the time goes at the peak of release 0.4, beside the floor

These are runs of 5b9a81a1, which is release 0.4, with the commands of `scripts/benchmark/peak.sh`, on 48 virtual machines of two cores in three zones, with 24 generators.
The build was a plain release build, with TLS, tokens and `node.memory_budget=4GiB`. The network is user-space tunnels on the nodes' cores. **The hosts were quiet: they stole 4%,** against 12-15% in
[that release's earlier runs](peak-of-release-0.4.md). Figures are single runs unless two are given. No run had a wrong byte.

*Triples* are cells of three nodes. Here they came from a patch of the cell size, which [could not ship](triples.md). A second patch made `tailwater bench` send to the replica in its own zone.

## The limit

Two round trips and a sync take 5.2-5.5 ms on these machines when they are idle. That is no reachable limit at the peak, because packets take CPU time.
[`floor`](../docs/benchmarking.md#the-latency-floor) is a program that only moves the same bytes over the same sockets, and syncs them on three nodes. **Its best row is the limit.** It has one thread, which reads all sockets, syncs, and writes.
Its phases are in [`peak-phases.txt`](../tools/floor/peak-phases.txt). These runs used its prototype, which sends the same bytes. One generator's output was lost on the 48 machines.

| `floor`, two runs of 4 s each; p50 / p99 in ms | 48 machines, 400,000/s | Idle | 48 machines, 1.6 million/s | 168 machines, 1.4 million/s |
|---|---|---|---|---|
| Eight peers; clients send to leaders. This is Tailwater's pattern | 10.7, 10.9 / 50, 51 | 32% | 19.0, 19.4 / 71, 90 | 23.1, 21.4 / 211, 207 |
| Two peers | 10.4, 10.3 / 42, 41 | 51% | | 15.8, 14.9 / 148, 145 |
| Eight peers; clients use their zone's replica, which commits by itself | 9.1, 9.2 / 42, 42 | 38% | | |
| **Two peers, and the zone's replica** | **9.0, 9.0 / 34, 43** | 54% | **10.7, 10.5 / 44, 58** | **13.5, 13.2 / 96, 77** |
| The same, with no wait for a link's turn | 8.5, 8.4 / 24, 47 | 39% | | |
| The same as the bold row, with cycles of 2 ms | 13.2, 12.8 / 40, 52 | 68% | | |
| The same as the bold row, with 12 µs of work on each replica | 13.5, 13.2 / 41, 52 | 48% | | 19.4 / 98 (one run) |
| Eight peers and leaders; clients send each millisecond without waiting | 12.1, 11.2 / 56, 77 | 29% | | |

## The whole peak, without a fault

| One append, from its scheduled send to its reader | Seconds | Typical | Slowest 1% | Times the bold row's mean |
|---|---|---|---|---|
| 5b9a81a1 | 90 | **20.2 ms** | **80 ms** | 2.2; 2.1 |
| With triples | 60 | **15.7 ms** | **50 ms** | 1.7; 1.3 |

| Stage, mean in ms | 5b9a81a1 | Triples |
|---|---|---|
| To the node and back (the median TCP handshake) | 2.4 | 2.0 |
| Between the two workers | 1.5 | 1.5 |
| Commit, of which the sync | 6.4, 0.6 | 5.3, 0.6 |
| Queue and delivery | 0.2 | 0.3 |
| The rest, by subtraction from the median: the generator's timer and batch, and unread sockets | 9.7 | 6.6 |

| Share of a machine's two cores | 5b9a81a1 | Triples |
|---|---|---|
| Tailwater, of which its workers | 34%, 27% | 33%, 26% |
| The tunnels, interrupts and the monitor | 33% | 27% |
| Stolen | 4% | 4% |
| Idle, also with disk I/O outstanding | 29% | 36% |
| The workers also wait for a CPU | 27% | 21% |

| A node's mean time for an append, in ms | Half of the nodes | 90% | Last |
|---|---|---|---|
| 5b9a81a1 | 7.7 | 10.6 | 12.5 |
| Triples | 6.6 | 9.3 | 16.4 |

**The last ones are slower machines** (correlation with stolen time 0.6). They had lost 0.4-0.6 cores, and had given up their leaderships by the end.

## Variants, without idle tails and history

Each is a new cluster, and 15 s of load.

| Variant | Appends/s | p50 | p99 | Idle | Note |
|---|---|---|---|---|---|
| 5b9a81a1 | 400,000 | 20.0 | 72 | 29% | Another run lost a third of its generators in setup |
| Triples, before and after the other variants | 400,000 | 15.0, 14.6 | 67, 51 | 37% | |
| Triples, one worker | 400,000 | 14.7 | 53 | 36% | The second worker gains nothing here |
| Triples, `node.max_batch_delay=0ms` | 400,000 | 16.3 | 88 | 20% | Long cycles do help. With eight peers and one worker: 29 and 94 ms |
| Triples; clients use their zone's replica, which forwards as today | 400,000 | 19.3 | 65 | 36% | Three round trips, and 1,357 B between nodes instead of 860 |
| Single POSTs to leaders | 400,000 | 25.0 | **1,597** | 22% | With triples: 21.2 and 758 ms |
| Three times the peak | 1,148,000 | 85 | **6,980** | 11% | Saturated. Appends wait 127 ms in the routers' queues, and the commit takes 18 |
| The same with triples | 1,133,000 | 105 | **7,143** | 19% | **They wait 144 ms in that queue while a fifth of the CPU time is idle.** 189 deliveries missed a drain timeout of 2 s |
| **168 machines** and 81 generators | 1,400,000 | **41.5** | **173** | 22% | The same load for each node as at the peak, and twice the latency |
| The same with triples | 1,400,000 | 27.8 | 200 | 28% | |
| And the zone's replica, forwarding as today | 1,400,000 | 28.3 | 164 | 31% | The extra round trip already costs nothing here. The slowest delivery took 17 s, with 18,000 timeouts; not examined |
| 168 machines, single POSTs to any node | 379,000 of 400,000 | 119 | **7,274** | 22% | The forwarding grid's first run on real machines: 2,387 B between nodes. 12 deliveries missed a drain timeout of 6 s |

## A rolling restart by zones, at the whole peak

Each zone stops as soon as the previous one is ready, which takes 18-21 s. The latencies cover the time from the first SIGTERM until 10 s after the last zone is ready.

| | p50 | p99 | Slowest | Between the workers | Commit | Idle |
|---|---|---|---|---|---|---|
| 5b9a81a1 | 43 ms | **618 ms** | **16 s** | 14.3 ms | 13.9 ms | 22% |
| Triples | 33 ms | 1,155 ms | 18 s | 13.4 ms | 11.8 ms | 28% |
| [The earlier run](peak-with-faults-of-release-0.4.md), on hosts that stole 12% | 77 ms | 13.5 s | 58 s | | | |

On 48 other machines, whose hosts stole 5-8%, triples ran with four prototypes: [resume tickets](resume-tickets.md), a former leader that [keeps its subscriptions](replica-reads.md), a [slow start](planned-stops.md) and a random delay for idle readers.
Each build restarted twice in one run, first with the pause.

| Build | Pause between zones | p50 | p99 | p99.99 | Slowest | Between the workers | Idle |
|---|---|---|---|---|---|---|---|
| 5b9a81a1 | 15 s | 31 ms | 700 ms | 10.5 s | 14 s | 9.5 ms | 24% |
| | None | 48 ms | 2,392 ms | 11.8 s | 17 s | 18.2 ms | 21% |
| **Prototypes** | 15 s | 19 ms | **389 ms** | 2.9 s | 5.5 s | 4.4 ms | 36% |
| | None | 24 ms | **668 ms** | 4.4 s | 7.0 s | 9.0 ms | 34% |

The prototypes end all 734,000 refusals of reads, but **do not make a restart unnoticeable.** With the pause, the p99 of each 5 s was 60-290 ms for the first two zones, and **0.6-1.7 s while the third one stopped,** which by then holds the most tails.
Acknowledgements were as slow as deliveries, and a third of the CPU time was idle. So single threads or nodes saturate; they were not identified. The overload is metastable: slightly less CPU time makes it many times worse.

## Controls, on those other machines

| Variant at 400,000/s, without idle tails and history | p50 | p99 | Tailwater's CPU share | Bytes between nodes |
|---|---|---|---|---|
| 5b9a81a1 | 19.5 | 44 | 31% | 859 |
| Without leader weights, which two peers disable too | 20.0, 21.2 | 75, 80 | 32% | 860 |
| Triples | 15.7, 16.3 | 56, 52 | 30% | 856 |
| Triples, the zone's replica, and `peer.compression=true` | 22.3 | 79 | 42% | 346 |
| `floor` with two peers and leaders | 12.3-13.5 | 51-56 | | |
| `floor` with the zone's replica, which commits by itself | 11.0-11.4 | 44-47 | | |
| The same, but it waits for the leader's commit | 13.4-14.1 | 56-60 | | |

## What follows

1. Without a fault, the latency is about twice the limit, and no reader notices it. **What users notice is a restart or a zone's loss. What they pay for is bytes between zones, and machines.**
2. Packets follow sockets, not appends. Fewer peers and fewer sockets for each client free a fifth of a machine in `floor`, and matter more as the cluster grows.
3. The gain of triples is real, and not that of having no weights. Weights seem to help the p99, so triples need them too.
4. With triples, Tailwater is within about 2 ms of `floor` with 12 µs of work on each replica. Further latency therefore comes from less work, and not from another schedule.
5. A follower's own commit gains 2.4-2.7 ms, and 4.2 ms in one run with that work. That is [not worth a change to Raft](follower-commits.md).
