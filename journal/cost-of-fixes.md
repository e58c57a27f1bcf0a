# Cost of the fixes

The [fixes](bugs) up to ecb7816, against de4f570: `scripts/benchmark.sh` with plain release builds, on an otherwise idle machine with 32 AMD EPYC cores. The
commits alternated, with three runs each. Every run verified every byte.

| Scenario | Figure in ms | de4f570 | With the fixes |
|---|---|---|---|
| `chat-30000` | p50 | 5.1, 4.9, 5.1 | 5.0, 5.1, 5.2 |
| | p99 | 11.3, 8.2, 8.4 | 8.3, 8.4, 8.8 |
| `chat-100000` | p50 | 5.6, 5.9, 6.0 | 5.8, 6.4, 6.0 |
| | p99 | 9.9, 10.0, 10.8 | 10.0, 12.2, 10.7 |
| `routed-batches-250000` | p50 | 6.5, 6.5, 6.9 | 7.1, 8.1, 9.1 |
| | p99 | 28.2, 17.4, 20.6 | 21.2, 32.3, 31.4 |
| `kill-30000` | Longest write pause | 53, 51, 51 | 67, 77, 77 |

The p50 of routed batches and the write pause after a kill are higher in every run, for causes that were not isolated. The other ranges overlap. All four
scenarios together took 370, 379 and 389 s of CPU before, and 378, 410 and 400 s after.

Saturation, overload and the client libraries were not measured. Each bug's file names its other costs, such as the
lookup before a client's creation, closure, trim or deletion.
