# The whole peak with routed clients

The peak is 400,000 appends/s, 20 million streams, 2 million tails and 2,500 history reads/s. The goal is a p50 of 14 ms and a
p99 of 35 ms on twelve machines with 72 cores.

## Method

| Part | Value |
|---|---|
| Servers | 12 virtual machines with 6 cores and 24 GiB, in 3 zones; 3,072 groups, 3 replicas, fsync on |
| Settings | `node.threads=4`, `node.memory_budget=12GiB`, `storage.hot_budget=12GiB`. Release 0.1 has no SSE rotation |
| Network | User-space tunnels, which take over one core of each server. The round trip is 2 ms when idle, and up to 12 ms under load |
| Load | 8 machines with 3 generator threads each, over HTTP/2. Each producer has one append in flight, and each thread chooses streams that two nodes lead. Tails share connections, because a process may open 20,000 files |
| Runs | One for each row. The machines share their hosts, and results vary with the CPU time that those take |

```sh
tailwater bench --endpoint "$ALL_NODES" --shard "$INDEX/8" --start-at "$START" --threads 3 --rate 400000 \
    --streams 20000000 --initial-bytes 300 --idle-tails 2000000 --history-rate 2500 --concurrency 2048 \
    --routing leader --batch-interval 1ms --timer-resolution 1ms --leaders-per-thread 2 --share-connections \
    --streams-per-connection 10000 --warmup 10s --duration 300s
```

## Five minutes without faults

Latency runs from an append's scheduled time to its delivery. Release 0.1 cannot route, so its batches go to random nodes.

| Machines | Version | Stolen cores for each server | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| A | `bd6e25e`: the [admission tick](admission-tick.md), a ring, 3 threads | 0.22 | 16.6 ms | 102 ms | 930 ms |
| A | Release 0.1 | 0.12 | 39.4 ms | 3.4 s | 6.1 s |
| B | `3e9727c`: the [write delay](write-delay.md), a cell, profile-guided | 0.16 | 11.3 ms | 28.4 ms | 200 ms |
| B | Release 0.1 | 0.27 | 61.7 ms | 39.6 s | 69.7 s |
| C | `3e9727c` | 0.14 | 12.3 ms | 31.2 ms | 63 ms |
| D | `3c03177` | 0.15 | 11.5 ms | 27.5 ms | 53 ms |
| D | Release 0.1 | 0.18 | 33.8 ms | 7.2 s | 19.7 s |
| D | Release 0.1 | 0.14 | 31.9 ms | 1.4 s | 3.2 s |
| D | `9a8446c` | 0.17 | 11.2 ms | 26.1 ms | 47 ms |

The second run of release 0.1 failed 899,772 writes, and its generator reported 30 violations, whose messages were not kept. The others
verified every byte. Two more runs of `3e9727c`, one of release 0.1 and a run with faults were lost before their reports were read.
On D, two more runs of `3c03177` never began, because the script started the nodes before their predecessors had released the port.

In the last run, resumes had a p99 of 26 ms and history reads one of 27 ms, and an append cost 837 B between nodes. The busiest generator thread used a
quarter of a core, and the generators' lag had a p99 of 2.7 ms. The store was four instances behind a proxy on each server, with a p50 of 20 ms, but five minutes are too short for
the history to be cold.

With `--routing ready` and single appends, `9a8446c` had a p50 of 24.7 ms, a p99 of 133 ms and a p99.9 of 897 ms on D, at 0.17 stolen cores. The goal is 25 and 100 ms. The
median is as long as the fastest producers' interval, so they hardly recover from any delay.

## Thirty minutes with faults

One run of `3c03177` on other machines of the same size. **It failed.** Its first 15 minutes had a p50 of 11.8 ms, a p99 of 30 ms and a p99.9 of 81 ms:

| Second | Fault on one node | Worst second's p99 (ms) | Afterwards |
|---|---|---|---|
| 60, 90 | Power loss; return | 807; 33 | Under 46 ms from 5 s on |
| 160, 190 | Partition; its end | 737; 34 | Under 36 ms from 5 s on |
| 240 | 100 ms of delay for 45 s | 1,073 | Under 39 ms from 6 s on |
| 320 | 3% packet loss for 45 s | 49 | Ejected after 2 s |
| 400 | 12 IOPS for 45 s | 57 | |
| 480 | A quarter of the CPU for 45 s | 602 | Under 73 ms from 6 s on |
| 640 | 50,000 readers of one stream for 60 s | 70 | |
| 780 | A tenth of all readers resume | 189 | Under 32 ms from 2 s on |

The store stalled at second 900, when the history had become cold. The p99 was 1 s after two minutes and 15 s after four, and the cluster never
recovered under the load: 127 million appends were not acknowledged by the end. The generators reported 1.7 million violations. All messages that were read say that a history
read was not delivered in time, but a report keeps only 20, so they do not exclude a wrong byte. The test's own proxy crashed on five servers, which worsened the second half.
[Cold reads](cold-reads.md#an-outage-at-the-peak) has the cause, and a fix for the stall but not for the drain after it. The whole run has not been repeated.

## Cluster size

Single runs of `3e9727c` or a commit shortly before it, without the profile-guided build.

| Servers | Load | Length | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| 48 of 6 cores | 1.6 million appends/s, with 7,800 packets/s from a node | 180 s | 12.1 ms | 34.6 ms | 168 ms |
| 48 of 2 cores, without polling | The whole peak | 120 s | 12.8 ms | 57 ms | 344 ms |

192 machines of one core were not available. With release 0.1 and unrouted clients, 16 nodes had
[about half](peak-of-release-0.1.md#cluster-size) of three nodes' throughput for each core.

## Limits

- The fastest producers append every 25 ms. Where acknowledgements take longer on average, their backlog grows for a whole response,
  so one slow machine turns the p99 into seconds.
- Latency follows the number of packets.

## Twelve machines of four cores

The tunnels take 1.1-1.4 of the four cores. A run with the whole peak and three polling workers was stopped after three minutes, because the machines were
saturated and appends took 20-36 ms on average. These runs of 28-76 s have only the 400,000 appends/s, on one set of machines with a plain release build:

| Workers | Stolen cores, least and most | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 3, polling | 0.31-0.42 | 20.1 | 442 |
| 2, polling | 0.16-0.30 | 17.3 | 279 |
| 3, sleeping | 0.05-0.33 | 18.3 | 395 |
| 2, sleeping | 0.02-0.23; 0.01-0.49 | 16.6; 16.0 | 516; 148 |
| The same with `node.max_batch_delay=2ms` | 0.03-0.49 | 20.4 | 4,555 |
| 2, sleeping, without the credit's target for quiet clients | 0.01-0.52 | 18.6 | 1,090 |
| The same, and credit follows the mean queue delay instead of the longest | 0.01-0.82 | 16.6 | 124 |

The hosts' load decides more than any of these options, so none was adopted. One effect did repeat. Where a worker's mean queue delay passed 1.1 ms, the
[target for quiet clients](overload-fairness.md) cut the credit although the node was not overloaded, and writes waited 10-54 ms for it. Without that target they
did not wait. Applying it only in a lasting overload is untried.
