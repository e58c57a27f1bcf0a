# The peak of release 0.4, beside 0.3

All three goals for the peak were **missed**. The median fell by about a fifth. In a restart the readers recover far sooner, but an overloaded cell delays its writes for longer than before.

## Method

48 virtual machines of two cores, 24 generators of two cores and six machines for the store ran the commands of `scripts/benchmark/peak.sh`. No machine was left out or replaced. Both versions kept their data on the same
machines, and took turns. They are plain release builds with default settings and `node.memory_budget=4GiB`. The new one is 982d7f83 with debf2f77, which lacks the later fixes of token queues.

**The hosts were slow.** They stole 15% of the CPU time, against 8% in [the previous profile](time-profile.md), and up to two thirds of single machines'. A round trip is a TCP handshake between a generator and a node under load.

Each version had its own generator, and the new one is [milder](test-changes.md): it follows the leader in a result, keeps idle tails on a slow node, and waits longer for a held tail, as the new clients do.
Both move an active tail to its group's new leader, which the client libraries do not. So the clients' deliveries take one more hop after a move than these figures show.

## Without faults

The limit is two round trips and a sync. For the p99, one of the round trips is at its own p99. Times are in ms, and the runs are in their order.

| Version | Seconds | Stolen | Round trip p50 / p99 | Limit | p50 | p99 | The median generator's p99 | Slowest | Commit |
|---|---|---|---|---|---|---|---|---|---|
| 61ca79ea | 45 | 14% | 2.6 / 51 | 6.5 / 55 | 34.0 | 237 | 137 | 5,505 | 18.0 |
| **New** | 45 | 16% | 2.9 / 48 | 7.2 / 52 | **30.3** | **203** | 112 | 1,286 | 14.0 |
| 61ca79ea | 40 | 14% | 2.9 / 49 | 7.3 / 54 | 37.4 | 221 | 143 | 3,473 | 17.5 |
| **New** | 300 | 15% | 2.6 / 39 | 6.1 / 43 | **28.3** | **166** | 123 | 4,489 | 11.0 |
| **New** | 9 | 17% | 3.0 / 43 | 7.4 / 47 | **31.2** | **135** | 90 | 541 | 11.7 |
| 61ca79ea | 45 | 18% | 4.1 / 47 | 9.5 / 53 | 41.5 | 202 | 182 | 4,850 | 20.2 |

The five minutes are 4.6 times the limit at the median, and 3.9 times at the p99. The goal is twice. All 124 million appends were delivered, without a violation or a failed write. History reads had a p99 of 205 ms, and none was refused.
One cell on faster hosts had 21.9 and 65 ms at 7d0eb3b2, which is 4.0 and 2.8 times its limit.

### Where the time goes in those five minutes

| Stage | Mean (ms) | Of that, necessary | 61ca79ea in the three runs above |
|---|---|---|---|
| The generator's lag | 0.9 (median) | | 0.9 |
| In the client's batch | About 9, from the timestamps of an earlier run on such hosts | | |
| To the node and back | 5.3; median 2.6 | All | 5.6-7.3 |
| Between the two workers | 4.2 | | 5.6-7.0 |
| Commit | 11.0 | 6.3 | 17.5-20.2 |
| Queue and delivery | 0.9 | | 2.2-3.4 |

| A machine's two cores | Share |
|---|---|
| Tailwater's workers, which also wait for a CPU for as long | 26% |
| Its checkpoints and background work | 3% |
| Its other threads, the tunnels, interrupts and the monitor | 33% |
| Stolen by the host | 15% |
| Idle, also with disk I/O outstanding | 24% |

| Machines | Median | 90% | Last |
|---|---|---|---|
| Share of a node's deliveries over 50 ms | 10% | 41% | 60% |
| Its stolen cores | 0.19 | 0.52 | 1.17 |
| A generator's lag at p99 (ms) | 4 | 44 | 86 |
| Its deliveries' p99 (ms) | 123 | 204 | 285 |

**The last ones are slower machines** (correlation 0.67), and four slow generators.

**What stands in the way:** the client's batch and the hop between the workers are now half of the latency. Both can only be shortened with more packets or wake-ups. On these machines that [costs as much as it saves](peer-turns.md#peers-take-turns):
clients that sent each 3 ms waited 5 ms less, and their commits took 5.4 ms more. Two changes are left to try. Fewer peers for each node would free packets. A profile-guided build takes [18% from the workers](cpu-at-the-peak.md), and did not run here.

## A zone's restart or loss

Each zone stopped as soon as the previous one was ready. The latencies cover the time from the first fault until they were normal. The goal is a p99 of 500 ms, and in a restart no delivery over 3 s. These are single runs.

| Fault | Version | Delivery p99 | Slowest | Acknowledgement p99 | Deliveries over 0.8 s: 36 nodes; the cell of twelve | Refused reads |
|---|---|---|---|---|---|---|
| Rolling restart | 61ca79ea | 28 s | 73 s | 1.7 s | 13%; 23% | 5.1 million |
| | **New** | **12 s** | **73 s** | **7.8 s** | 1.4%; 31% | 0.7 million |
| The same in one cell on faster hosts | 7d0eb3b2 | 0.51 s | 4.0 s | 0.44 s | 0.6% | 0.1 million |
| A zone is cut off and killed for 45 s | New | 4.8 s | 50 s | 4.0 s | 4.3%; 3.5% | 33,000 |

None had a violation or a failed write. A first restart of 61ca79ea ended after 26 of the nodes, through a race in the script (4eb6d1b6), and had a p99 of 19 s.

**What remains is an overload, and no longer the order of the readers.** With a zone out, a node leads half as many groups again, and opens 20,000 tails. In the cell of twelve, three machines also lost a third to two thirds of their time.
Its other nodes then had 14,000-22,000 appends a second and 0.01-0.07 idle cores, and refused appends.

**The acknowledgements there are a regression.** The likely causes were not measured apart:

- A [paced stop](paced-reconnections.md) keeps a zone out for 16 s instead of 9. The stopping node has given up its groups, and has a whole core idle in that time.
- With a zone out, [weights fall more slowly](leadership-moves.md) than they did.
- Release 0.3 saved the work of the readers that it refused.

The next step is to let a stopping node lead until its tails have left, which needs a further state in the route map.

An earlier run on other slow machines, with an unoptimized build and before the later fixes, [failed](paced-reconnections.md#a-failure-at-full-size). Its 2,000 violations have no recorded kind, because the
generators' reports were lost. The run below has the same symptoms, and only late deliveries.

### Clients with a short timeout

The restart was repeated with six of the 24 generators from 61ca79ea, with `--request-timeout 200ms`. [The cluster collapsed](bugs/short-timeouts-collapse-a-restart.md).

## Single requests

One append is in flight for each producer, with TLS and tokens, and without idle tails or history reads. These are single runs of 15 s. The goal is a p99 of 250 ms.

| Requests | Version | p50 | p90 | p99 | Commit (ms) |
|---|---|---|---|---|---|
| 400,000/s to the leaders | 61ca79ea | 43 ms | 1.4 s | 6.6 s | 19.9 |
| | **New** | **31 ms** | **0.39 s** | **5.3 s** | 13.1 |
| 200,000/s to any ready node | 61ca79ea | 1.5 s | 7.4 s | 13 s | 24.8 |
| | **New** | **0.57 s** | **5.7 s** | **11 s** | 19.7 |

The fastest producers append each 25 ms, and fall behind wherever an acknowledgement takes longer on average. Under this load the mean round trip was 7-8 ms. So the two round trips and the sync of a routed
append take 15 ms, and the three of a forwarded one 27 ms, before any wait of ours. A node cannot batch the packets that such clients send. One cell with a mean round trip of 2.5 ms and one worker for each node had 17 and 67 ms,
against 22 and 225 ms with the old cycles.

To any node, each node writes 3,800 packets a second to 47 peers. The [forwarding grid](forwarding-grid.md) would have a third of those links and one more hop, and was not tried.

## Machines of one core

One cell of nine had the load that it has among 96 machines, 37,500 appends/s, with TLS and tokens and without idle tails. These are alternating runs of 15 s.

| Version | Worker's CPU time | Commit (ms) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 61ca79ea | 21%, 21% | 13.2, 13.1 | 28.5, 31.5 | 80, 80 |
| 7d0eb3b2 | 27%, 27% | 10.7, 9.2 | 26.2, 25.1 | 62, 71 |

## Not run

The [30 minutes with faults](peak-with-faults-of-release-0.4.md) ran later. These did not: the 96 machines, every stream active, and twice the peak on all 48. One cell of a prototype [carried twice its share](peer-turns.md#one-worker-for-replication-one-for-clients).
