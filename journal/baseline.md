# The baseline

Commit `5e9ff2e` is the first version that does the whole job. Later measurements compare with it.

Setup: three nodes pinned to two cores each of a 32-core AMD EPYC virtual machine, loopback, one shared disk, fsync on,
3,072 groups, default settings, chat traffic over HTTP/2 with SSE readers. Compilers were running on the other cores
and on the same disk (load average 21-27), so the tails are noisy. Single runs of 15 s.

| Offered appends/s | Delivery p50 (ms) | p99 | p99.9 |
|---|---|---|---|
| 2,000 (10 s) | 1.1 | 5.4 | 12 |
| 20,000 | 3.5 | 17.5 | 61 |
| 30,000 | 1.5 | 7.4 | 11 |
| 40,000 | 1.4 | 78 | 184 |
| 50,000 | 1.7 | 101 | 147 |
| 60,000 | 1.9 | 51 | 88 |
| 80,000 | 48 | 358 | 510 |

The highest rate that held p99 <= 25 ms was **30,000 appends/s**. Throughput saturated near 80,000.

Two minutes at 10,000 appends/s, on a build from a few commits earlier and on cores shared with compilers: 1,220,076
appends delivered and 5,334 streams read back, no wrong byte, delivery p99 18.9 ms.

## Beside release 0.1, on a quiet machine

The baseline builds only without `--locked`. The generator of commit `5fe8cd9`, which was measured for release 0.1, drove both
versions in three alternating runs of 10 s. Run 3 of the baseline lost 15 CPU-seconds to the host's other tenants, and run 2 of `5fe8cd9` lost 36.

```sh
BENCHMARK_PROGRAM=BASELINE_BUILD/tailwater BENCHMARK_GENERATOR=target/release/tailwater scripts/benchmark.sh chat-60000
```

| Appends/s | Version | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|---|
| 30,000 | Baseline | 1.6, 1.7, 1.9 | 10.1, 4.6, 29.7 | 35.8, 7.5, 53.0 |
| | `5fe8cd9` | 4.4, 4.0, 4.0 | 7.8, 6.9, 7.3 | 10.6, 9.9, 10.4 |
| 60,000 | Baseline | 2.5, 2.1, 5.9 | 21.2, 14.0, 59.6 | 34.6, 20.1, 106 |
| | `5fe8cd9` | 7.3, 7.1, 7.0 | 12.4, 11.8, 11.8 | 26.0, 15.5, 15.4 |
| 80,000 | Baseline | 3.7, 2.9, 7.5 | 48.4, 37.4, 67.1 | 75.8, 60.9, 94.2 |
| | `5fe8cd9` | 7.9, 8.0, 7.7 | 14.1, 13.6, 13.5 | 17.8, 18.2, 17.5 |
| 100,000 | `5fe8cd9` | 8.6, 8.6, 8.8 | 14.8, 14.8, 15.1 | 18.9, 19.2, 19.3 |

In the median run, the highest tested rate with p99 <= 25 ms was 60,000/s for the baseline and 100,000/s for `5fe8cd9`.
The baseline had the lower p50, by 2-5 ms, because a busy worker of the later version waits up to `node.max_batch_delay` to form
larger batches, which [trades median latency for CPU](worker-pacing.md).
