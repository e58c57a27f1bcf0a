# After a stall of the store, the returning readers delayed appends for 90 s

**Found by** a developer (a model), in the first [peak with faults](../peak-with-faults-of-release-0.4.md) of release 0.4. It is a regression of [the fix for late readers](readers-return-late-after-stall.md).

**How it showed.** When the ten-minute stall ended, the nodes shed up to 15% of the appends for 90 s. That phase had a delivery p99 of 12.6 s, against 229 ms in release 0.3.

**Cause.** Two things took the workers' CPU time, and their cycles reached the limit of 20 ms.

- Each node had 31,000 waiting readers, and served 500-570 a second instead of 52. Small cold reads had no rate limit.
- The [pacer](../background-pacing.md) lowered the uploads to their minimum, but the commits stayed slow. It then took their delay for its baseline, and raised the uploads from 1.4 to 8 MB/s.

| Option | Verdict |
|---|---|
| Small cold reads share the spare rate | Not built. That rate falls at a delay of 20%, which ordinary bursts cause, and clients wait for these reads |
| Let the readers return more slowly again | Not built. They would be late on idle nodes too |
| A lower priority for their threads | Not built. The uploads have one, and did the same harm. Much of the cost is in the kernel and the network |
| **Lower both rates while the cycles last 15 ms or more** | Chosen. A cycle's length follows the workers' wait for a CPU, so it needs no baseline |

**Fix** (8baf6ea0). While a node that commits appends has such cycles, its limit on small cold reads falls by a fifth in each 100 ms, to at least 125 a second for each worker. The spare rate falls too, except during snapshots.

**Measured** on two cells of twelve two-core machines, which ran side by side and then exchanged their builds. Those hosts were faster, and showed no overload with their share of the peak. So each cell had twice that share of appends
and history reads, and a stall of 150 s. The figures cover the 100 s after it. The two parts of the fix were not measured apart.

| Build | Delivery p99 | Slowest | Appends that got 503 | Readers had returned after |
|---|---|---|---|---|
| 6e88ba31 | 1.7 s, 9.8 s | 8.8 s, 27 s | 132,000, 434,000 | About 25 s, 30 s |
| ccea7819 with the changes of 6e88ba31 and the fix | **157 ms, 78 ms** | 0.9 s, 0.6 s | None | About 85 s, 55 s |

**An independent tester (a model)** ran three nodes beside busy processes, with 900-1,500 cached reads a second. The limit delayed those by 1 s at p99 beside healthy appends, and by 7-9 s at the median beside slow ones, without a clear gain.
Since 4650fd8e, a page that needs no GET bypasses it. Uncached reads then still took 5 s beside healthy appends, because long cycles were those nodes' steady state. Since d0a8ce37, the limit falls only while commits also take over 30 ms on average.
In two runs with that rule, the reads' median was 47 ms and 655 ms, the second beside slow appends. None of the tester's runs showed a gain for the appends.

The table predates both changes. With them, the [next peak](../peak-with-faults-of-release-0.4.md#results) had a p99 of 340 ms in that phase, and 2.7 s in its worst second.

**Cost.** On a saturated node, history readers return two to three times later, and new ones wait with them. The limit also applies if another process takes the CPU time, or if a slow disk delays the commits of a busy node. Without long cycles, as with `node.max_batch_delay=0`, nothing changes.

**Tests.** `start_small_cold_reads_at_the_current_rate` and `delay_no_cached_reads_for_the_rate_of_small_cold_reads` in `crates/tiering`, and `upload_at_the_minimum_rate_while_the_workers_lack_cpu_time` in `crates/node` fail without their fixes. `health/cold_read_rate.rs` tests the controller, and its `limit_no_reads_while_long_cycles_commit_in_time` fails without the last rule.
