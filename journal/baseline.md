# The baseline

Commit `5e9ff2e`, tag `baseline`, is the first version that does the whole job. Later measurements compare with it.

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
