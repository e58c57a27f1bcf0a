# The whole peak with routed clients

The peak is 400,000 appends/s, 20 million streams, 2 million tails and 2,500 history reads/s. Twelve machines with 72 cores
carry it, but **miss the latency goal** of 14 ms at p50 and 35 ms at p99.

## Method

| Part | Value |
|---|---|
| Servers | 12 virtual machines with 6 cores and 24 GiB, in 3 zones; 3,072 groups, 3 replicas, fsync on |
| Settings | `node.threads=3`, `node.memory_budget=12GiB`, `storage.hot_budget=12GiB`. Release 0.1 has 4 threads and no SSE rotation |
| Network | User-space tunnels, which take over one core of each server. The round trip is 2 ms when idle, and up to 12 ms under load |
| Load | 8 machines with 3 generator threads each, over HTTP/2. Each producer has one append in flight, and each thread chooses streams that two nodes lead. Tails share connections, because a process may open 20,000 files |
| Runs | One for each row. The machines share their hosts, and results vary with the CPU time that those take |

```sh
tailwater bench --endpoint "$ALL_NODES" --shard "$INDEX/8" --start-at "$START" --threads 3 --rate 400000 \
    --streams 20000000 --initial-bytes 300 --idle-tails 2000000 --history-rate 2500 --concurrency 2048 \
    --routing leader --batch-interval 1ms --timer-resolution 1ms --leaders-per-thread 2 --share-connections \
    --warmup 10s --duration 300s
```

## Results

Latency runs from an append's scheduled time to its delivery.

| Load | Length | Stolen cores for each server | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| The whole peak, routed batches | 300 s | 0.22 | 16.6 ms | 102 ms | 930 ms |
| The same with release 0.1, which cannot route | 300 s | 0.12 | 39.4 ms | 3.4 s | 6.1 s |
| 400,000 appends/s and the tails, without other streams or history reads | 30 s | 0.25 | 14.7 ms | 36 ms | 80 ms |
| 300,000 appends/s alone; one node is killed, and restarts after 25 s | 65 s | 0.20 | 13.1 ms | 58 ms | 811 ms |
| 200,000 unrouted single appends/s, with 2 threads, `cluster.layout=cells`, a slow link and a kill | 150 s | 0.29 | 37 ms | 2.7 s | 5.1 s |

- At the whole peak, every byte was verified and no write failed. Resumes had a p99 of 49 ms, and history reads 52 ms. A node used
  2.1 cores and at most 3.4 GiB, and an append cost 824 B between nodes.
- While the killed node was down, no second had a p99 above 42 ms. Its restart caused 0.4-1.7 s for 6 s.

## Limits

- The fastest producers append every 25 ms. Where acknowledgements take longer on average, their backlog grows for a whole response,
  so one slow machine turns the p99 into seconds. Unrouted requests take that long on this network.
- Latency follows the number of packets. Fewer worker threads and [fewer peers](../docs/architecture.md#placement) lower it.
- Long runs with a store stall, a viral stream and a mass resume were [measured only for release 0.1](peak-of-release-0.1.md).

## Cluster size

With release 0.1 and unrouted clients, 16 nodes had [about half](peak-of-release-0.1.md#cluster-size) of three nodes'
throughput for each core. Routed clients have not been measured on more than 12 nodes.
