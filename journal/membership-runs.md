# Membership changes and large clusters

These runs measured release 0.1. [placement.md](placement.md) has the design.

## Membership changes under load

This test grows a cluster from 3 to 12 nodes, kills one, kills and restarts a zone, restarts every node and shrinks to 5,
under chat traffic whose every byte is verified. For each step it prints the time until the cluster has settled, the
delivery p99 of the worst load window, and the failed attempts. `cluster.repair_timeout` is 5 s.

```sh
cargo test -p tailwater --test cluster grow_heal -- --nocapture                       # 48 groups, 300 appends/s
cargo test --release -p tailwater --test cluster measure_each -- --ignored --nocapture  # 3,072 groups, 10,000 appends/s
```

The table has four runs of the second command, on an 8-core virtual machine where all nodes share one disk. The first three
predate a [change to leadership transfers](placement.md#latency-during-moves), with which the slowest append of the shrink step takes 132 ms.

| Step | Time | Delivery p99 in each run | Over that run's 3 nodes |
|---|---|---|---|
| 3 nodes | | 13.0, 15.9, 16.0, 12.1 ms | |
| Grow to 12 | 56-58 s | 17.7, 23.7, 23.9, 22.1 ms | 1.4-1.8 |
| 12 nodes | | 12.3, 17.2, 16.5, 18.6 ms | 0.9-1.5 |
| Lose a node, including the timeout | 17-18 s | 14.3, 17.7, 18.9, 18.6 ms | 1.1-1.5 |
| Lose a zone for 10 s | 11 s | 30.7, 25.5, 28.8, 20.4 ms | 1.6-2.4 |
| Restart 11 nodes | 11-12 s | 17.2, 18.7, 19.3, 19.5 ms | 1.2-1.6 |
| Shrink to 5 | 132-141 s | 14.0, 17.5, 19.1, 26.9 ms | 1.1-2.2 |
| 5 nodes | | 10.8, 13.1, 13.9, 17.7 ms | 0.8-1.5 |

The only failed attempts were on connections to stopped nodes, which the generator retried elsewhere. Two steps **missed**
the aim of at most twice the p99, once each. One was a shrink, in a run where p99 without any move had risen by half. The
other was a zone's return: in a separate run, p99 was 60-70 ms in the two seconds in which four nodes restarted and caught up.

## Leader balancing

With 40 hot streams on 6 nodes (`tailwater bench --workload zipf --streams 40 --zipf-exponent 0.7 --rate 12000`, one run),
the busiest node's leader load fell from 1.48 to 1.18 times the mean in 10 s, and stayed between 1.17 and 1.22 for the other
140 s. Of 61 transfers, 3 came in the last minute.

## Large clusters

On separate virtual machines with one worker each, joined by user-space tunnels, with `cluster.repair_timeout=30s` and chat
traffic sent to random nodes (`tailwater bench --max-in-flight 5 --request-timeout 2s --read-back`), one run each:

| | 250 machines | 984 machines |
|---|---|---|
| Time to form | 2.9 s | 12.8 s |
| Median idle node | 0.022 cores, 15 sockets; 131 MiB after the load | 0.023 cores, 30 sockets; 50 MiB before the load |
| Load | 24,000 appends/s | 20,000 appends/s |
| Delivery p50 and p99, faults included | 14-21 ms and 81-95 ms | 15 ms and 561 ms |
| Machines failed in one zone, the coordinator among them | 4 | 3 |
| Longest write pause, with the client's 2 s timeout | 2.2 s | 2.0 s |
| Time to full redundancy | About 65 s | 72 s |
| Wrong, lost or undelivered bytes | None | None |

Under such traffic, each worker has a connection to and from nearly every other node: 1,885 sockets on the median node of
984. That network had broken links before any fault, which is the likely cause of its p99. The run predates the
[fix](placement.md#groups-reported-as-unavailable-on-984-machines) for reports that a change of coordinator lost for half a minute.

`tailwater dev --nodes 100 --zones 3` formed in 82 s on 16 oversubscribed cores. The median idle node
used 0.034 cores, 61 MiB and 51 sockets, and the maxima were 0.094 cores, 87 MiB and 207 sockets. At 200 appends/s, killing
the coordinator paused writes for at most 328 ms.
