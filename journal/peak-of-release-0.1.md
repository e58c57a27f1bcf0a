# The whole peak with release 0.1

The goal is 400,000 appends/s, 20 million streams and 2 million tails at a delivery p99 of 50 ms, on at most 96 server
cores, for 30 minutes with faults. **The load is carried, and the latency is missed.** Twelve machines with 72 cores
delivered all 720 million appends at a p50 of 33 ms. The median second had a p99 of 86 ms, and the whole run one of 2.4 s.

## Setup

| Part | Value |
|---|---|
| Servers | 12 virtual machines with 6 AMD EPYC cores and 24 GiB, in 3 zones; 3,072 groups, 3 replicas, fsync on |
| Settings | `node.threads=4`, `node.memory_budget=12GiB`, `storage.hot_budget=12GiB`, `http.sse_rotation_interval=0s` |
| Network | User-space tunnels, which take about 1.4 of each server's cores. At this load the round trip is 4-15 ms at p90, apart from one pair of servers |
| Object store | Five instances of `tailwater object-store`. A proxy on each server spreads the groups over them |
| Load | 8 generator machines of 3 cores, HTTP/2, each request to a random node. A ninth generator adds 4,000 appends/s and reads them all back |
| Streams | 20 million idle streams of 300 B, created with the tails in 62 s. The tails share HTTP/2 connections, because a process may open 20,000 files |
| Length | One run of 30 minutes after 30 s of warm-up, on commit `7146ed4` |

```sh
tailwater bench --endpoint "$ALL_NODES" --shard "$INDEX/8" --start-at "$START" --rate 396000 \
    --streams 20000000 --initial-bytes 300 --idle-tails 2000000 --concurrency 4096 \
    --warmup 30s --duration 1800s --resume-at 270s --threads 1 --timer-resolution 2ms --max-in-flight 5
```

Each producer keeps up to five appends in flight, as the protocol's official clients do. The generator's 2 ms tick counts as
latency. The machines share their hosts, and their speeds differ by up to a factor of two.

## Results

![Throughput, delivery latency, CPU, memory and upload backlog during the run](peak.svg)

Percentiles cover every append of the interval, and include the time spent on retries. The rate was 400,000 appends/s within
1%, except for 391,000/s in the minute after the kill.

| Minutes | Event | p50 | p99 | p99.9 | Median second's p99 |
|---|---|---|---|---|---|
| 0.5-2.3 | None | 36 ms | **5.6 s** | 14 s | 94 ms |
| 2.5-3.5 | 50,000 readers on one stream, whose own p99 is 885 ms | 35 ms | 117 ms | 254 ms | 98 ms |
| 4.5-5 | A tenth of the readers resume at once | 35 ms | 245 ms | 1.5 s | 104 ms |
| 6-9 | Store latency of 2 s at p99 | 39 ms | **9.8 s** | 20 s | 123 ms |
| 10-11 | `kill -9` of a server | 38 ms | **10.8 s** | 22 s | **10 s** |
| 11-13 | That server restarts | 36 ms | **15.4 s** | 31 s | **2.2 s** |
| 13-23 | The store is stalled | 32 ms | 147 ms | 2.4 s | 73 ms |
| 23-28 | The backlog drains | 31 ms | 109 ms | 289 ms | 80 ms |
| 28-30.5 | None | 29 ms | 71 ms | 131 ms | 62 ms |
| 0.5-30.5 | **Whole run** | 33 ms | **2.4 s** | 16 s | 86 ms |

- **Data.** The eight generators verified 202 GiB as it was delivered. Afterwards the ninth read back all its 128,538 streams
  exactly. No write failed, but 1.1 million attempts got 503 and were repeated. The longest write pause was 10.9 s.
- **The stall.** Untiered bytes, summed over replicas, grew from 3.8 to 71.7 GiB. They drained in 57 s, at 11 times the append rate.
- **Memory.** At most 4.8 GiB for each node.
- **Resumes.** The first byte of all 477,000 resumes, of which 200,000 were simultaneous, had a p99 of 215 ms.
- **CPU.** The server processes used 22 cores in all. With the tunnels, the median machine had 3.2 of its 6 cores busy.
  The busiest generator used 0.57 of a core, and the generators sent 99% of the appends within 5 ms of their schedule.

## Cluster size

Chat traffic without idle streams, idle tails or faults, on the same machines with `node.threads=4`. Single runs of 10 s.

| Servers | Cores | Appends/s | For each core | p50 | p99 | Refused and retried |
|---|---|---|---|---|---|---|
| 3 | 18 | 180,000 | 10,000 | 22 ms | 63 ms | None |
| 3 | 18 | 220,000 | 12,200 | 31 ms | 127 ms | 1,409 |
| 9 | 54 | 400,000 | 7,400 | 31 ms | 84 ms | None |
| 12 | 72 | 400,000 | 5,600 | 31 ms | 56 ms | None |
| 16 | 96 | 400,000 | 4,200 | 32 ms | 75 ms | None |
| 16 | 96 | 600,000 | 6,300 | 44 ms | 140 ms | 179 |
| 16 | 96 | 800,000 | 8,300 | 58 ms | 434 ms | 3,631 |

Nine servers are the fewest that were tried at the peak's rate. At a similar p99, 16 nodes have about half of three nodes'
throughput for each core, where the goal for 24 nodes is 80%. A node of a large cluster forwards nearly every request, in
smaller batches, and the slowest machine sets the p99. Twenty-four nodes were not measured this way.

## The misses

**Latency.** An append crosses three round trips, which take 10-12 ms at the median. Most of the rest is spent waiting for
batches, because more packets lengthen the round trip by as much as shorter waits save. The p99 follows the machines that
lose time to their hosts. The same software delivers in about 10 ms over loopback. See [the journal](peer-connections.md).

**Seconds of p99.** In each such episode, a few gateways shed writes, and each refusal holds its producer back for a second or
more. The episodes coincide with two servers that share many groups. They lost up to 0.7 and 1.0 cores to their hosts, and in the
first 15 minutes the round trip between them was 17-68 ms at p90. The kill made it worse, because the same two took most of the dead server's leaders: 382
and 354 each, instead of 256. Leaders are balanced by requests, not by how slow a machine is. Which queue fills first is not known.
The measured commit also had a [bug](bugs-found-by-fault-tests.md#a-write-pause-of-one-second-after-a-kill) that delayed some appends by 1 s after a change of leader.
