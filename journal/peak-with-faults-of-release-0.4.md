# The peak with faults, in release 0.4

## Questions for several machines

The 30 minutes with faults had [never passed](peak-with-faults.md), and had not run since release 0.3. One machine carries a sixteenth of the load, and has neither the cost of packets nor separate disks and links.

1. Does `tailwater bench` pass with its default `--drain-timeout`, now that whole zones restart one after the other? Is the whole run's p99 within 100 ms?
2. Is every acknowledged byte still there afterwards?
3. Do [clients with a short timeout](bugs/short-timeouts-collapse-a-restart.md) still collapse a rolling restart?

After the first run, one more question needs separate machines, but only single cells: do two fixes remove the overloads after the stall and in the restart?

**Both runs passed the check, and both missed the latency.** Clients with a short timeout still collapse a restart.

## Method

The machines, the settings and the three injected faults are [those of release 0.3's runs](peak-with-faults.md#method), with eight machines for the store. Each run had new machines, and none was left out or replaced.
The round trip was not measured, so these runs have no limit to compare with. They differ from release 0.3's in two ways:

- The upgrade restarts whole zones, each as soon as the previous one is ready, instead of four nodes every 15 s. The first zone rolls back to 61ca79ea, and restarts again at the end. The cluster has version 6 until second 880, and then 9.
- The generator is [milder](peak-of-release-0.4.md#method), because it follows the new clients.

Run 1 had ed7b4c5e. Run 2 began with 4650fd8e, and upgraded to d0a8ce37. That executable was copied to the machines at about second 260, within the phase without faults.
Its changes since run 1 include [the leader's credit](bugs/resubscriptions-take-write-credit.md) and [the limit on cold reads](bugs/stall-backlog-sheds-appends.md). The released code has one more fix, of the archive (d48d01ac).

## Results

| | Run 1 | Run 2 |
|---|---|---|
| Stolen by the hosts: without faults; overall | 5%; 6% | 15%; 12% |
| Appends acknowledged and delivered | All 723 million | All 723 million |
| Violations, late history reads and failed writes | None | None |
| Read back afterwards, from six generators | 5.7 million streams, without a violation | The same |
| Delivery p50, p99 and p99.9 | 30 ms, **4.6 s**, 19 s | 31 ms, **688 ms**, 9.6 s |
| Acknowledgement p99 | 3.2 s | 461 ms |
| Longest write pause | 10.4 s | 9.1 s |
| Appends that got 503, and were repeated | 4.2 million | 0.38 million |
| Highest resident size of a node | 1.3 GiB | 1.4 GiB |

The next table has the deliveries' p50 and p99 in ms.

| Phase | Seconds | Run 1 | Run 2 |
|---|---|---|---|
| No fault | 300 | 25, 69 | 28, 117 |
| Beside 50,000 readers of one stream | 70 | 28, 80 | 29, 101 |
| Those readers themselves | 60 | 55, 324 | 85, **3,424** |
| A tenth of all readers resume | 30 | 26, 124 | 28, 199 |
| Three slow nodes | 70 | 27, 104 | 30, 109 |
| Four nodes cut off | 60 | 28, 86 | 33, 182 |
| Upgrade | 250 | 33, **11,600** | 35, **7,504** |
| Its first 100 s, which have all restarts | 100 | 90, **17,433** | 77, **13,500** |
| The same, for acknowledgements: p99 | | 6,488 | 2,867 |
| The same: the slowest delivery | | 60,817 | 57,934 |
| A zone's power loss | 110 | 32, 909 | 34, 1,647 |
| Slow store | 60 | 28, 130 | 29, 117 |
| Stall | 600 | 31, 87 | 31, 130 |
| Drain | 250 | 35, **12,583** | 38, 340 |

Run 1's drain showed [a regression](bugs/stall-backlog-sheds-appends.md). With its fix, the history readers had returned after about 140 s instead of 80. The restart's gain in run 2 is from single runs on different hosts, and so is its slower viral stream, which was not examined.

### Where the time goes without faults

These are the mean node's figures in seconds 10 to 280.

| | Run 1 | Run 2 |
|---|---|---|
| Between the two workers; commit, of which the WAL's sync (ms) | 2.3; 8.4, 0.8 | 3.4; 10.3, 0.9 |
| Queue and delivery (ms) | 0.3 | 0.6 |
| Share of the two cores: workers, which also wait for a CPU for as long | 26% | 25% |
| Checkpoints and background work | 3% | 2% |
| Other threads, the tunnels, interrupts and the monitor | 41% | 34% |
| Stolen | 5% | 15% |
| Idle, also with disk I/O outstanding | 25% | 24% |

### What stands in the way

The restarts take 80 s, which is over 4% of the run, so they alone decide its p99. In run 1, the mean append took 11 ms normally, and 35 ms while the first zone stopped. It took 100-270 ms from the moment that a zone returned.
The running nodes then send its catch-up, which takes a tenth of a core, and have 0.05-0.2 idle cores. The next zone stops 3-5 s later, and adds its groups and tails. A pause between zones was not tried, because the schedule has none.

## Single cells

Two cells of twelve faster machines ran side by side, each with a quarter of the peak, a stall of 210 s and the four restarts. These are single runs.

| Build | Drain p99 | Restart p99 | Slowest delivery in the restart |
|---|---|---|---|
| ccea7819 | 52 ms | 414 ms | 3.0 s |
| With the first forms of both fixes (6e88ba31, 8baf6ea0) | 58 ms | 124 ms | 1.6 s |

Neither was overloaded, so one cell does not predict the 48 machines. Their hosts also stole different shares in the restart. The [drain's fix](bugs/stall-backlog-sheds-appends.md) was measured at twice that load.

## Clients with a short timeout

After run 1, its machines repeated the four restarts with six generators of 61ca79ea and `--request-timeout 200ms`. [The cluster collapsed](bugs/short-timeouts-collapse-a-restart.md#what-remains): it stored 184,000 appends a second in the worst 10 s,
and 2.3 million writes were unacknowledged at the end. All 4,291 violations were `late_delivery`. This was not repeated after run 2.
