# Ten minutes without the store, on one machine

The stall had run twice [on twelve machines](peak-with-routing.md#thirty-minutes-with-faults), and failed both times. `tests/soak/store_stall.py` repeats it on one.

## Method

| Part | Value |
|---|---|
| Load | A sixteenth of the peak, for a sixteenth of those machines' 48 workers: 25,000 appends/s in routed batches, 1.25 million streams, 125,000 idle tails, 156 history reads/s and 192 groups |
| Nodes | Three, with one worker and the default budget of 2 GiB. `tiering.hot_retention=10s` makes the history cold. The store has a p50 of 20 ms and a p99 of 200 ms |
| Schedule | 90 s of load, a stall of 600 s, and 300 s more, as in the failed run of 30 minutes. The drain timeout is 30 s. Then all chat streams are read back |
| Lag | One node is paused from 100 to 200 s of the stall, and catches up without the store. It is paused again for the last 100 s |
| Machine | Four cores of a busy 32-core virtual machine, for all processes. Release builds with `opt-level=2`, and without link-time optimization |

The rate was chosen first, by a run of 100 s without faults: p99 14 ms, and 25-45% of the CPU time idle. It was not changed afterwards.

## Runs

| Version | Verdict | Violations | Failed writes | Peak MiB | Backlog back at its earlier maximum | Delivery p99 and p99.9 |
|---|---|---|---|---|---|---|
| `9b430bf` | **Failed** | 3,058 `late_delivery` of history reads, and no other kind | 0 | 1,057 | 80 s | 40 and 655 ms |
| With [a shorter `Retry-After`](bugs/readers-return-late-after-stall.md), and the first memory fixes | Passed | 0 | 0 | 1,062 | 40 s | 54 and 659 ms |
| `5a74708` | Passed | 0 | 0 | 1,096 | 40 s | 61 and 639 ms |
| `a38d98b` | Passed | 0 | 0 | 1,073 | Not recorded | Not recorded |

Each node's backlog reached 1.5 GiB, and was under 110 MiB within 40 s. The times in the table differ because the earlier maximum was 83 MiB in the first run, and 110 MiB in the others. The paused node was ready again
50 s after its first pause in the first run. The longest write pause was under 1 s.

## What this does not show

The drain on twelve machines raised the p99 to 11 s, while each node sent 100 MB/s through user-space tunnels. Loopback has no such limit, so that failure is neither reproduced nor
known to be fixed.

CI has no short variant of this script. The harness's `store-stall` covers a short stall, and the late readers need an outage of over 400 s.
