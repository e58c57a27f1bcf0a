# The tail of the peak on small machines

## Problem

With [long cycles](small-machines.md), 96 machines of one core store all 400,000 appends/s, but their p99 is 2.2 s. The whole peak on 48 machines of two cores, with
ordinary names, TLS, tokens, idle tails and cold reads, had never been run. The goals are a p99 of 150 ms and of 50 ms.

## Questions for several machines

One machine has neither the cost of the packets nor hosts that take CPU time from single nodes. The slowest of many machines sets the p99, so one cell cannot stand for them.

1. On 48 machines of two cores, which nodes, seconds and stages do the deliveries over 50 ms belong to?
2. What does each change gain there, and on 96 machines of one core?
3. What are the figures of five minutes, beside those of `fe32525d` on the same machines?

## Method

`scripts/benchmark/peak.sh` runs the roles, and `peak_report.py` attributes the slow deliveries. All machines are virtual, on shared hosts. Their network is user-space
tunnels, with an idle round trip of 2 ms and 6-16 ms under load. The builds have no profile guidance. The runs on 96 machines have only the chat traffic, without TLS.

The hosts' load changes within seconds, and by more than most options do. Options without a lasting state therefore took turns of 2-3 s within one run, on all machines at once, and each turn's
first second was discarded. That build read its constants from a file, and was never committed. Its p50 repeats, and its p99 does not.

**The generators lose CPU time too.** One or two of twelve machines with two threads each lost 40-70% of it, and alone had a p90 of 110-660 ms. That set the p99 of every node. The final runs therefore
have 24 machines with one thread each, which are those of 30 that lost the least in a trial of 20 s. No node was ever left out or replaced.

## The main cause: failover

The generator had four appends in flight for each producer, and did not merge a backlog as the Python and TypeScript clients do. With the Rust client's 64, the 96 machines collapsed, and never recovered:

| Second | 0 | 2 | 4 | 6 | 10-83 |
|---|---|---|---|---|---|
| Acknowledged appends/s | 352,000 | 262,000 | 49,000 | 1,700 | 1,400 |
| Failed attempts/s | 17,000 | 283,000 | 2.2 million | 2.7 million | About 2 million |

A client left a node after 200 ms of silence, and sent its appends through another one. That node forwarded them to the same leader, over a connection that had carried no packets before. Each node then wrote
to 95 peers instead of six, which made more of them silent. In this run and the next, the generator chose that other node at random. It used to prefer the first endpoints, like the Rust client, which overloaded those instead.

`0ecd76b2` changes two rules:

- **A client waits 650 ms for a silent leader.** Nobody else can complete its appends before an election, which begins after 700 ms, so the earlier failover gained nothing. It still costs 450 ms more where only the
  path between client and node has failed. The Python and TypeScript clients never had the short timeout.
- **The route map lists each node's peers, and all three clients fall back on those.** A peer already exchanges a packet with that leader in every cycle, and with the client too. So a failover adds no packets.

| 96 machines, single runs of 73-76 s | In flight | Appends/s | p50 | p99 | Failovers | Segments/s to nodes without a shared group |
|---|---|---|---|---|---|---|
| Before | 64 | 1,400 | 64 s | 102 s | 192 million | Nearly all |
| Before | 4 | All | 50 ms | 2.3 s | 610,000 | 350 |
| After | 64 | All | 44 ms | 193 ms | 27,000 | 6 |

All three had the pause of compression, and the slower weights described below. The two rules were not measured apart, and the last run had two other generator machines.

## Compression

Compressing the links took 28% of a worker's samples, most of them in zstd's search for matches. It paused only for a worker that is busy for 92% of the time, which one that sleeps between long cycles never is. Since `3fb5ccd7` it also
pauses while 80% of the time belongs to long cycles, until that is 20%.

| Machines | Compression | Worker's CPU (cores) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 48 of two cores, in turns | On | 0.65 | 47 | |
| | Paused | 0.48 | 37 | |
| 96 of one core, 50 s each, the median generator | On | 0.30 | 52 | 433 |
| | Paused | 0.18 | 40 | 209 |

**The cost is the traffic between zones,** which more than triples on a cluster that is this short of CPU time. `peer.compression=true` keeps it compressed.

## What did not help

Rows in one group are from one run of the 48 machines, in turns, with compression paused unless stated.

| Option | Idle (of 200%) | p50 (ms) | p90 (ms) |
|---|---|---|---|
| Two workers, as they are | 54 | 37 | 81 |
| Not bound to cores | 64 | 41 | 94 |
| Short cycles | 18 | 48 | 100 |
| Cycles of 3 ms; of 7 ms | 40; 66 | 35; 41 | 71; 74 |
| 3 ms, and clients wait 12 ms instead of 20 | 39 | 36 | 77 |
| | | | |
| Two workers, as they are | 57 | 39 | 74 |
| The cycle follows the square of the pressure | 46 | 37 | 71 |
| And no wait for the WAL sync | 48 | 36 | 71 |
| And no barrier between the workers | 43 | 39 | 75 |
| | | | |
| One worker, with compression, overloaded | 48 | 44 | |
| A thread of the lowest priority keeps each core from halting | 0 | 61 | |
| The worker has niceness -15 | 42 | 43 | |

On one core, the square of the pressure was worse (p90 133 ms against 110), so the rule stays linear.

**One worker on two cores is saturated:** it runs for 55% of the time, waits for 25%, and loses the rest to the host. It has no hop between workers, and the same median, but falls behind on every slower machine.

**Leader weights were suspected, and are unchanged.** They move 30-35 leaderships a second, and the mean weight settles near 22 of 32. Single runs of 50 s on the 96 machines, with the median generator's p99:

| The weight falls above a ratio of | Time constant | Moves/s | Stolen | p99 (ms) |
|---|---|---|---|---|
| **1.4** | 1.6 s | 38 | 10% | 152 |
| 1.6 | 1.6 s | 38 | 12% | 177 |
| 1.8 | 3 s | 19 | 13% | 209 |

Without weights and ejection, the 48 machines collapsed within a minute (p99 29 s), because a machine that loses half of its time cannot lead its share.
