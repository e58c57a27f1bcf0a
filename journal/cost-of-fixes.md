# Cost of the fixes

The [fixes](bugs) up to c843955, against de4f570: `scripts/benchmark.sh` with plain release builds, on an otherwise idle machine with 32 AMD EPYC cores. The
commits alternated, with three runs each. Every run verified every byte.

| Scenario | Figure in ms | de4f570 | With the fixes |
|---|---|---|---|
| `chat-30000` | p50 | 5.2, 5.3, 5.1 | 5.0, 5.2, 5.2 |
| | p99 | 10.3, 8.8, 8.6 | 8.4, 8.6, 8.8 |
| `chat-100000` | p50 | 6.0, 6.3, 6.2 | 5.8, 6.3, 6.2 |
| | p99 | 13.2, 11.1, 11.1 | 9.7, 11.5, 11.4 |
| `routed-batches-250000` | p50 | 6.9, 11.9, 11.2 | 7.4, 9.5, 9.0 |
| | p99 | 24.8, 211, 70.7 | 21.6, 39.2, 95.7 |
| `kill-30000` | Longest write pause | 575, 47, 54 | 63, 60, 56 |

All ranges overlap. All four scenarios together took 382, 409 and 407 s of CPU before, and 384, 405 and 404 s after.

The same comparison at ecb7816 varied less between runs, and showed two costs in every run, whose causes were not isolated. Routed batches had a p50 of 7.1-9.1 instead of
6.5-6.9 ms, and writes paused for 67-77 instead of 51-53 ms after a kill. The runs above vary too much to exclude either.

Saturation, overload and the client libraries were not measured. Each bug's file names its other costs, such as the
lookup before a client's creation, closure, trim or deletion.
