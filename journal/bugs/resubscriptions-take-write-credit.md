# Resubscriptions take the credit of writes

**Status: this cause is fixed, with a gain that is uncertain.** A restart by zones still overloads machines without spare CPU time.

**Found by** a developer (a model), in the [regression of the acknowledgements](../peak-of-release-0.4.md#a-zones-restart-or-loss) in a rolling restart.

**How it showed.** On 48 machines at ed7b4c5e, a zone that had just returned took over its groups. Many of its nodes then stored 1,000-5,000 appends a second, whose mean wait in the router was 0.4-1.2 s.
They accepted up to 19,000 resubscriptions in the same second. Three local nodes showed the same.

**Cause.** A leader lowers its [credit](../flow-control.md) in each slow tick that has 256 writes. Resubscriptions slow the ticks and need no credit, so the credit stayed near 256 while they took the freed time.
A round trip in a long cycle then takes over 100 ms. One replication worker reaches 256 writes with a zone's share of the peak, and each of release 0.3's two workers had half as many. That this explains the regression is an inference:
on three equal local nodes, release 0.3 was far worse (10.6 s against 0.7 s, in one run each).

**Fix** (e293811e). Each subscribing read of a tick raises that threshold by two writes, up to 40 for each millisecond of a long cycle.

**Cost.** Up to 1,056 instead of 256 writes can wait in such a leader, where shedding does not see them.

**Test.** `keep_credit_for_ordinary_load_while_reads_delay_long_cycles` in `crates/replication` fails without the fix.

## Measurements

The [method](../paced-reconnections.md#method) is that of paced reconnections, without the probe, and with 192 groups, one replication worker and development builds. A real-time process takes 36-38% of each node's core.
**Other work made these cores' speed vary by half within a run,** which decided more than any change did. The runs alternated with ed7b4c5e. The wait in the router is the mean of the 6 s after the second and third SIGTERM.

| Version | Acknowledgement p99 (s) | ed7b4c5e | Wait in the router (ms) | ed7b4c5e |
|---|---|---|---|---|
| The higher threshold in every long cycle (6e88ba31) | 2.1, 2.9, **13.1** | 15.7, 17.8, 10.0 | 102, 37, 27 | 135, 81, 119 |
| Only beside subscriptions (e293811e) | 0.9, **4.6**, 0.2 | 1.2, 2.4, 3.7 | 37, 16, 1 | 74, 132, 57 |

**The first version was a regression.** In a lasting overload beside [clients with short timeouts](short-timeouts-collapse-a-restart.md), it stored 2,000-18,000 appends a second instead of 21,000-34,000, in five of five pairs.
The second stored 31,000, 24,000 and 33,000, against 27,000, 30,000 and 35,000. One restart beside such clients collapsed with it, as without it (a p99 of 9 s against 20 s).

## What failed

These prototypes ran with 42% of each core taken, where ed7b4c5e had a p99 of 3.9 and 13 s. None was committed.

| Attempt | Acknowledgement p99 (s) | Remark |
|---|---|---|
| A stopping node hands over its groups between seconds 2 and 11 | 14; with 48% taken, 7.2 against 35 | Routed clients avoid an unready leader, and forwarding cost its peers no less CPU time than leading. After `http.shutdown_delay`, no client can reach it |
| It stays ready in the route map during a handover of 3.5 s | 23 | |
| Idle tails' tokens wait 5 ms each while writes are queued | 2.3, 20 | |
| That, with the handover in seconds 2-11; in seconds 2-6 | 0.4, 9.2; 7.3, 18 | |
| That, with 512 instead of 4,096 concurrent resubscriptions and the higher threshold (38% taken) | 2.8, against 0.7 and 26 with the threshold alone | |

## What remains

- When a node stops, clients abandon the tails that still wait for their tokens there. The other nodes then get up to 10,000 requests a second, and appends wait behind them in shared connections.
- The long cycle is limited by the operations of the last 50 ms. So a stalled node drops it, and batches least when it has the most to catch up. A smoothed rate was not tried.
- In one run, the generator ignored a ready node for 8 s. It replaces a poll of the route map after 1 s, and its only other node was slower than that, which is the likely cause.
