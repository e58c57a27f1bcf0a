# Cost of the fixes

The [fixes](bugs) up to 46631e1, against de4f570: `scripts/benchmark.sh` with plain release builds, on an otherwise idle machine with 32 AMD EPYC cores. The
commits alternated, with three runs each. Every run verified every byte.

| Scenario | Figure in ms | de4f570 | With the fixes |
|---|---|---|---|
| `chat-30000` | p50 | 5.0, 5.1, 5.0 | 5.3, 4.9, 5.0 |
| | p99 | 10.1, 8.4, 8.3 | 8.8, 8.3, 8.4 |
| `chat-100000` | p50 | 5.7, 5.7, 5.9 | 6.0, 5.8, 5.7 |
| | p99 | 11.4, 9.3, 10.0 | 10.5, 9.9, 9.6 |
| `routed-batches-250000` | p50 | 6.4, 7.0, 6.5 | 7.0, 6.4, 6.1 |
| | p99 | 16.8, 18.8, 16.4 | 20.7, 17.3, 14.5 |
| `kill-30000` | Longest write pause | 67, 48, 52 | 69, 49, 53 |

The ranges overlap for every figure. Saturation, overload and the client libraries were not measured. Each bug's file names its other costs, such as the
lookup before a client's creation, closure, trim or deletion.
