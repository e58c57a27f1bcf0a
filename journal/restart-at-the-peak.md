# The restart and a zone's loss at the peak

This has the runs that answer [the questions](planned-stops.md#questions-for-48-machines) about [planned stops](planned-stops.md), [resume tickets](resume-tickets.md),
[tails at replicas](replica-reads.md) and triples together.

## Method

48 virtual machines of two cores in three zones, 24 generators and six store machines of two cores ran `scripts/benchmark/peak.sh` and `peak-restart.sh`: 400,000 appends/s, 20 million streams,
2 million tails and 2,500 history reads/s, with TLS, tokens and `node.memory_budget=4GiB`. The builds are plain release builds. The network is user-space tunnels on the nodes' cores, and a connection carries up to 10,000 tails.
No machine was left out or replaced. Each version has its own generator. In a power loss, the zone is first cut off, so it is silent, and starts again after 45 s without its freshness markers.
Latencies are those of deliveries, by the second of their completion, and figures are single runs.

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
