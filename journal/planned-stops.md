# Planned stops

## Problem

A rolling restart by zones at the peak had a delivery p99 of 0.7-13.5 s in release 0.4, and froze single conversations for up to a minute. A stopping node first gave up its
groups, and then ended its 42,000-109,000 tails within a fixed 14 s. So the other two zones opened all those tails exactly while they led half as many groups again, and the
stopping node had a core idle. [Pacing](paced-reconnections.md) could not help, because no rate that met the deadline was below the receivers' spare capacity.

[Resume tickets](resume-tickets.md) and [tails at replicas](replica-reads.md) make each reconnection cheaper. Prototypes of both still had a p99 of 389 ms on 48 machines, nearly all
of it from the third zone's stop, which by then held the most tails. This entry is about when and where that work happens.

## Decisions

| Subject | Chosen | Not chosen |
|---|---|---|
| Order | The tails move first, at 1,500 a second for each worker, and the node leads until they have left. The zone then leads nothing for a few seconds instead of 16 | A hot restart, in which the old process keeps its connections. It needs two processes under one node ID, and does not help with a reboot or a replaced pod |
| Deadline | None but `http.drain_timeout`, of five minutes. The drain ends when the tails have left, or their number has not fallen for 2 s | A deadline computed from their number. The fixed rate implies it, and clients that return would make the node wait for all of it |
| How clients learn of it | The route map says `"ready": false, "draining": true`, and has `tail_nodes` | `"ready": true` with a flag. Clients of release 0.4 would return each tail to the same node. Now they avoid it, and their writes are forwarded |
| Where tails go | The coordinator gives each group to its replica with the fewest tails, and keeps that choice | The replica that has started last. It needs clocks, and a node that restarted a week ago would get twice its share. A choice by each client would be written four times |
| A returning node | A busy peer returns its groups over 4 s, in the order of the ranks that [weights](leader-weights.md) use | A fixed rate of transfers, as in the prototype: three nodes with 3,072 idle groups would take 100 s. A low initial weight would give the next zone's groups to one node |
| Its lookups of objects | They wait up to 10 s for the heartbeat that shows a shared bucket. Without it, each opens a TLS connection to each other voter, which took 0.8 s of CPU time on a node | |
| Settled | Each node says whether it has just started and lacks some of its groups | "All leaderships are home", which weights and a slow machine prevent for as long as they last |
| `cluster status` | Its text form fails if groups are not available. `--json` does not, because scripts read the cause from it | |

The last column was rejected by these arguments, and not built.

A node with the fewest tails is one that has just restarted, without any notion of a restart. With three zones, a third of the tails move in the first stop and half in each
of the others, 4/3 moves for each tail. Fewer are not possible, because the first zone's tails can only go to nodes that stop later. With leaders as the only target it was 1.5, and the last zone moved two thirds.

The first tail ends 1.5 s after the signal, when the clients' maps have `tail_nodes`. The workers publish their numbers of tails in atomic counters, so neither a report nor the drain waits for a busy one.

## Questions for 48 machines

One machine carries a sixteenth of the peak, has no cost for packets, and predicted the prototypes' gain but not their remaining p99. So the whole peak has to answer these, beside release 0.4 and `floor`:

1. Is a restart by zones within a p99 of 150 ms and a p99.99 of 1 s with `cluster wait`, and within 500 ms and 3 s without it, also beside clients with a timeout of 200 ms?
2. Is a zone's power loss within a p99 of 500 ms and a p99.99 of 3 s?
3. If not, which thread or node saturates?

[The runs](restart-at-the-peak.md) answer the first two with yes on quiet hosts, and the third on noisy ones. The first of them changed the rate from 1,000 tails a second, and the return from 10 s.
