# The restart and a zone's loss at the peak

This has the runs that answer [the questions](planned-stops.md#questions-for-48-machines) about [planned stops](planned-stops.md), [resume tickets](resume-tickets.md),
[tails at replicas](replica-reads.md) and triples together.

## Method

48 virtual machines of two cores in three zones, 24 generators and six store machines of two cores ran `scripts/benchmark/peak.sh` and `peak-restart.sh`: 400,000 appends/s, 20 million streams,
2 million tails and 2,500 history reads/s, with TLS, tokens and `node.memory_budget=4GiB`. The builds are plain release builds. The network is user-space tunnels on the nodes' cores, and a connection carries up to 10,000 tails.
No machine was left out or replaced. Each version has its own generator. In a power loss, the zone is first cut off, so it is silent, and starts again after 45 s without its freshness markers.
Latencies are those of deliveries, by the second of their completion, and figures are single runs.

## Results

These are of 8840cca4 and 5b9a81a1, which is release 0.4, on one set of machines. **The hosts were quiet: they stole 4-6%.** No run had a violation or a failed write, and no follower dropped its subscriptions.

| Phase | Build | Seconds | p50 | p99 | p99.99 | Slowest |
|---|---|---|---|---|---|---|
| No fault | 8840cca4 | 50 | 17 ms | 63 ms | 166 ms | 385 ms |
| | 5b9a81a1 | | 21 ms | 68 ms | 182 ms | 305 ms |
| A restart by zones, with `cluster wait` | 8840cca4 | 179 | 21 ms | **71 ms** | **174 ms** | 412 ms |
| The same, with a pause of 15 s instead | 5b9a81a1 | 99 | 30 ms | 212 ms | 4.7 s | 11.1 s |
| Each zone as soon as the previous one is ready | 8840cca4 | 144 | 21 ms | **78 ms** | 233 ms | **631 ms** |
| | 5b9a81a1 | 55 | 38 ms | 506 ms | 4.0 s | 5.8 s |
| The same, and six generators time out after 200 ms | 8840cca4 | 180 | 19 ms | **79 ms** | 236 ms | **541 ms** |
| A zone has no power for 45 s, and returns | 8840cca4 | 110 | 18 ms | **89 ms** | **1.0 s** | 1.9 s |
| | 5b9a81a1 | | 23 ms | 255 ms | 3.9 s | 6.4 s |

The new restart takes two to three times as long, which by itself lowers its percentiles, but not its slowest delivery. The new generator also reconnects more lightly, as the clients now do: it returns tickets and delays idle readers.
So the table compares releases with their clients, and not servers alone. Release 0.4 refused 84,000 reads in its paused restart. It did not run with short timeouts here, where it [collapsed](bugs/short-timeouts-collapse-a-restart.md) on noisier hosts.

`floor`'s best row had a p50 of 8.9 and 9.1 ms and a p99 of 28 and 30 ms on these machines. **Without a fault, Tailwater is thus 1.9 and 2.2 times the limit,** and misses the goal of 1.5.

## Where the time goes

| Means over the nodes | No fault | The same, 5b9a81a1 | Restart | The same, 5b9a81a1 |
|---|---|---|---|---|
| An append in its node | 7.0 ms | 9.0 ms | 8.5 ms | 17.6 ms |
| Of that, between workers or nodes | 1.5 ms | 1.8 ms | 2.0 ms | 7.2 ms |
| Of that, the commit | 5.5 ms | 7.1 ms | 6.4 ms | 10.0 ms |
| That time on half of the nodes, on 90%, and on the last | 6.3, 8.2, 17.2 ms | 8.8, 12.1, 14.6 ms | 8.3, 10.4, 13.9 ms | 15, 27, 52 ms |
| Tailwater's CPU time | 0.64 cores | 0.65 | 0.67 | |
| Idle, of two cores | 0.68 | 0.54 | 0.63 | 0.48 |
| The workers wait for a CPU | 0.43 | 0.53 | | |
| TCP segments a second | 30,900 | 38,800 | | |

A sync takes 0.7 ms, and a delivery 0.2 ms. The other 10 ms of the median are the generator's batch, the network and unread sockets. The last nodes are the slower machines: a node's time correlates with its stolen time by 0.8.
Triples saved packets, and not Tailwater's own CPU time. The fullest node held 94,000 tails in the restart, and none exceeded 1.2 GiB.

## What stands in the way

- **Noisy hosts have not been measured again.** The changes of the next section came from such a run, and the results above from quiet hosts. Their effects are not known apart.
- A slow machine leaves its triple with two good ones. While one of those is away, the last leads everything, and saturates.
- A saturated leader sends a returning node its log at only 3 MB/s.
- Readers without tickets still [wait for their signature checks](resume-tickets.md#what-remains), and clients of release 0.4 were not run at the peak.

## The first runs: slow machines in triples

These are of 9a02c4a4. **The hosts were noisy:** they stole 14% on average, and over half of five machines' time. No run had a violation or a failed write, and no follower dropped its subscriptions in the power loss.

| Phase | Seconds | p50 | p99 | p99.99 | Slowest |
|---|---|---|---|---|---|
| No fault | 30 | 22 ms | 257 ms | 1.5 s | 2.6 s |
| The first zone restarts, until the cluster has settled | 85 | 24 ms | 330 ms | 3.6 s | 5.5 s |
| The second | 140 | 27 ms | 307 ms | 4.7 s | 10.4 s |
| A zone has no power | 45 | 45 ms | **4.2 s** | 14 s | 19 s |
| It returns | 32 | 31 ms | **2.4 s** | 12 s | 16 s |

The load ended during the third zone's drain. Moving 1,000 tails a second cost a triple about 75 µs of its workers for each tail, and 0.3 cores with the tunnels.

**What saturates is the last good machine of a triple.** One triple of the sixteen had half of the restart's deliveries over 200 ms. One of its machines kept 0.7 of its two cores, which its work as a follower used up. While the second
restarted, the third led 175-190 groups and held 124,000 tails. It stored at most 22,000-26,000 appends/s of the triple's 25,000, without any idle time.

| Finding | Change |
|---|---|
| With a peer down, a node had no reference for its weight, which then rose by one each second. Slow machines thus took back 70 groups and saturated, while their fast peers had up to a core idle | It compares its wait for a CPU with the remaining peer's |
| The overload of such a triple lasted 18 s, of which 10 were the slow return of the restarted node's groups | The return takes 4 s |
| Weights concentrate tails, so a zone's drain lasted as long as its fullest node's 65,000 and then 124,000 | 1,500 tails a second instead of 1,000 |
| Each triple reopened 43,000 idle tails within 3 s, once their connections had timed out. Even triples of fast machines then delayed appends for those seconds | A reader's delay grows with its idle time, up to 10 s |
| A saturated leader sends a returning node only 3 MB/s, so three of those nodes had not caught up after 30 s. The others took 12-27 s | None |

Without idle tails and history, each as a new cluster with 25 s of load on those machines:

| Build | p50 | p99 | Idle | TCP segments a second on a node |
|---|---|---|---|---|
| `floor`, its best row, twice | 13.9, 13.8 ms | 91, 75 ms | 48% | |
| `floor` with two peers and leaders | 15.7 ms | 108 ms | 47% | |
| 5b9a81a1 | 27 ms | 102 ms | 25% | 34,500 |
| 9a02c4a4 in cells | 25 ms | 98 ms | 25% | 34,900 |
| 9a02c4a4 in triples | 20 ms | 99 ms | 33% | 27,300 |
