# Compression between nodes

## Problem

A routed append of 300 B costs 805-818 B between nodes, and the goal is 500 B. The test machines' network costs CPU for each
byte, so fewer bytes were expected to shorten every hop.

## Measurements

12 machines of 6 cores, 400,000 appends/s, single runs of 20-60 s. Each connection has one zstd stream with a window of 64 KiB.

| Setup | Compression | Bytes for each append | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| Routed, 4 threads, every client thread to every node | None | 818 | 23.8 | Seconds |
| | Level 1 | 364-374 | 26-31 | Seconds |
| | Level -1 | 454 | 27.8 | Seconds |
| Routed, 2 threads, each client thread to 2 nodes | None | 805 | 14.0-15.4 | 112-187 |
| | Level -1 | 451 | 19.1, 18.9 | 177, 247 |
| Unrouted | None | 1,479 | 61-67 | 7,300-8,000 |
| | Level -1 | 886 | Higher | Seconds |

The expectation was wrong. Packets, not bytes, are what that network charges for. Level -1 costs 0.2-0.3 cores on each node,
on the worker threads and so on the path of every append.

With the [write delay](write-delay.md), writes are larger and the cost is lower. Routed, 4 threads, level -1:

| Load | Compression | Bytes for each append | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| The whole peak for 5 minutes, `3e9727c`, on two sets of machines | None | 836 | 11.3, 12.3 | 28.4, 31.2 |
| | Level -1 | 481 | 13.1 | 34.8 |
| 400,000 appends/s for 140 s with a kill, `19a923d`, on the same machines | None | | 13.9 | 43.8; 38 in the median second |
| | Level -1 | | 15.4 | 62.5; 55 in the median second |

## Decision

`peer.compression` uses level -1 and is off by default, so the default misses the goal of 500 B. It is for clusters that pay for
traffic between zones. Not tried: compressing a batch once for both followers, and a thread of its own.
