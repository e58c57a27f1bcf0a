# Where the time goes at the peak

One run of 61ca79ea, at cluster version 6, with the commands of `scripts/benchmark/peak.sh`: 400,000 routed appends/s, TLS, a token for each reader,
20 million streams, 2 million tails and 2,500 cold reads/s. It had 48 virtual machines of two cores in three zones, 24 generators of two cores, and six machines for the store.
The build was a plain release build, with default settings and `node.memory_budget=4GiB`. The network is user-space tunnels that run on the nodes' cores.

The hosts stole 8% of the CPU time, against 11-17% in the runs of `docs/performance.md`. **That may explain all of the difference from their p99 of 139-180 ms.**
All 276 million appends of this run were delivered, without a violation or a failed write.

## Five minutes without a fault

| One append, from its scheduled send to its reader | Typical | Slowest 1% |
|---|---|---|
| Measured | **27 ms** | **76 ms** |
| The limit: two round trips and one fsync | 6.3 ms | About 19 ms |
| Ratio | 4.3 | 4.0 |

A round trip is a TCP handshake with a node under this load: p50 2.8 ms and p99 15 ms, against 2.2 and 9.8 ms when idle. A WAL sync takes 0.7 ms on average.
The limit of the slowest 1% is an estimate: one slow round trip, a typical one, and a sync.

| Stage | Mean | Of that, necessary | Source |
|---|---|---|---|
| The generator's lag | 0.8 ms (median) | | Its report |
| To the node and back | 2.8 ms (median) | 2.8 | The round trip |
| In the client's batch, and unread in the node's socket | **About 10 ms** | | By subtraction from the median, so not measured |
| Forwarding, which for routed requests is mostly the hop between a node's two workers | 2.4 ms | | `append_forward_seconds` |
| Commit | **11.2 ms** | 3.5 | `append_commit_seconds` |
| Queue and delivery | 0.9 ms | | `append_queue_seconds`, `delivery_delay_seconds` |

| A machine's two cores | Share |
|---|---|
| Tailwater's workers | 23% |
| Its checkpoints, WAL, stored reads and uploads | 8% |
| Busy outside the process: the tunnels, interrupts and a monitoring script | 29% |
| Stolen by the host | 8% |
| Idle with disk I/O outstanding | 3% |
| **Idle** | **27%** |

- **The appends mostly wait.** A cycle lasts 4.7 ms on average. The workers wait for a CPU as long as they run (0.46 against 0.45 cores), although 0.6 cores are idle.
- The process takes 74 µs for each append, summed over nodes. In `perf` samples of three nodes, 34-37% is the kernel, and 12-14% is `finish_task_switch` alone. No function of ours exceeds 1%.
- A node has 8,300 appends, 1,440 requests, 1,530 peer writes and 570 WAL syncs a second. Peers get 890 B for each append, because compression pauses.

| Machines | Median | 90% | Last |
|---|---|---|---|
| Share of a node's deliveries over 50 ms | 5% | 12% | 21% |
| Its stolen cores | 0.11 | 0.46 | 0.69 |

**The last ones are slower machines** (correlation 0.71). Seconds in which a node lost 0.3 cores or more had 5% of the deliveries, 25% of those over 50 ms, and 46% of those over 100 ms.
But 3.6% of the deliveries exceed 50 ms even in seconds without that, and without a leadership move. The cluster moved 29 leaderships a second, and nodes were ejected as slow 28 times.

## Restarts and an overload, in the same run

| Phase | Half of the nodes | 90% | Last | Delivery p50 | p99 | Slowest |
|---|---|---|---|---|---|---|
| A rolling restart by zones, as `docs/operations.md` describes it: seconds from a node's SIGTERM until it is ready | 9 | 10 | 11 | 36 ms | **17 s** | **59 s** |
| Twice the peak's appends for 40 s | | | | 46 ms | 481 ms | |

The zones got SIGTERM at seconds 310, 322 and 340, each once the previous one was ready. The restart's latencies cover seconds 310 to 440.

- **The restart did not collapse the cluster, but conversations froze for up to a minute.** The worst second of the acknowledgements had a p99 of 3.1 s. Readers got 5.0 million 503s, and
  at worst 0.95 of 2.03 million tails were connected. Latency was normal again 22 s after the last node was ready. An unloaded cluster opens the same tails in 17 s.
  The likely cause is in [the peak with faults](peak-with-faults.md): the reader of an active stream waits behind idle ones. No reader was traced.
- Afterwards a node held up to 84,000 tails, against a mean of 42,000.
- The cluster stored all 800,000 appends/s, and was normal again within seconds.

## Single requests, one in flight for each producer

This is how clients other than ours write. These are single runs of another generator on the same machines, without TLS, tokens or history reads, with 36 generator threads.

| Requests go to | Appends/s | Seconds | p50 | p99 | The nearest options of `tailwater bench` |
|---|---|---|---|---|---|
| The leader; one zone loses power for 20 s | 198,000 | 150 | 42 ms | 942 ms; 0.1-0.4 s in each second before the fault | `--routing leader`, without `--batch-interval` |
| The leader | 415,000 | 40 | 79 ms | **3.6 s** | The same |
| Any ready node | 188,000 | 40 | 78 ms | **4.9 s** | `--routing ready` |

No run had a violation. The power loss paused writes for at most 2.3 s. The generators lagged by 10-19 ms at p99.
**A producer falls behind once an acknowledgement takes longer than its interval, so the median decides this tail.**
