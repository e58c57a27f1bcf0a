# The waits of the peak

## Problem

At [the peak](time-profile.md), about 20 of the median's 27 ms are waits for a batch, a cycle or another worker.

## Questions for several machines

Loopback has neither the cost of a packet nor a round trip, so it cannot answer these.

1. How long does an append wait in its client's batch, and at each hop? Which schedule of reads, syncs and writes shortens that for the same packets?
   One cell of nine two-core machines with 24 generator threads has the peak's load for each node and socket, and is enough.
2. What are the peak's p50 and p99, a rolling restart by zones, and single POSTs on all 48 machines, beside 61ca79ea? The slowest machines set the p99, so one cell cannot stand for them.
3. Does a cell of one-core machines, for which long cycles were built, still carry its share?

## Method

The cell had 75,000 routed appends/s with TLS and tokens, 469 cold reads/s, and mostly a tenth of the idle tails. Options took turns of 2-5 s within one run, on all machines at
once, and each turn's first second was discarded. That build read its constants from a file, and was never committed. Rows of one group are from one run. Their p50 repeats, and their p99 does not.
Leader weights and ejection were off unless stated, so the p99 is that of the slowest machine. CPU times are in percent of one of the two cores.

**That build had no link-time optimization, and its workers took 27% more CPU time than a release build's.** This was noticed only afterwards. It favors options that save CPU time.

## Where an append waits

A round trip had a median of 1.6 ms, a mean of 2.4 ms and a p99 of 9-16 ms. These are means with the long cycles of 61ca79ea, at a p50 of 24 ms:

| Stage | ms | Source |
|---|---|---|
| The generator's lag | 0.7 | Its report |
| **In the client's batch** | **7.5** | Timestamps of every append in the generator |
| To the node and back | 2.4 | TCP handshakes |
| Unread in the node's socket | About 2 | Half of the cycle; not measured |
| Between the two workers | 2.4 | `append_forward_seconds` |
| **Commit** | **10.5** | `append_commit_seconds` |
| Delivery | 0.8 | `delivery_delay_seconds` |

So the estimate of 10 ms before the leader was right. The client's wait is half of the time until its previous batch has a result, so it shrinks with every other stage.

A packet costs the machine about 100 µs, and a node sends and receives about 6,500 a second with data. Twice the appends raise the workers' CPU time only from 57% to 66%.
**Most of the time therefore belongs to packets and wake-ups, and a shorter wait has to be paid for with more of them.** A machine switches contexts 40,000 times a second,
and its stolen time rises with its own wake-ups. Bare TCP acknowledgements are only a tenth of the peers' packets, and BBR's pacing rates are far above the traffic.

## Peers take turns

A long cycle read, synced and wrote once. An entry waited for its leader's cycle, for the follower's, and for the leader's again. Aligning the cycles of a cell needs clocks that agree within a millisecond,
and one late packet then costs a whole cycle. A link can align itself instead. Each side answers as soon as it has synced what it received, and adds its own entries. One packet is in flight, the response waits for no timer,
and the period is a round trip and two syncs: about 5 ms, so the packets stay the same.

With two workers that each own half of the groups and clients, **this gained nothing:**

| Two symmetric workers | Idle | Stolen | Workers run | Workers wait | Syncs/s | Commit | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| Long cycles | 57 | 10 | 54 | 44 | 626 | 10.5 | 24.1 | 76 |
| Long cycles of 3 ms | 44 | 14 | 58 | 59 | 715 | 10.7 | 25.6 | 76 |
| Long cycles of 4.5 ms; clients wait 8 ms at most | 40 | 15 | 56 | 60 | 545 | 13.8 | 26.2 | 77 |
| Turns; sockets are read each 1 ms | 31 | 20 | 63 | 66 | 836 | 10.6 | 25.5 | 77 |
| And a sync ends the sleep | 26 | 21 | 68 | 76 | 914 | 9.8 | 23.8 | 76 |
| And sockets are read each 2 ms | 34 | 18 | 64 | 70 | 874 | 9.4 | 23.6 | 70 |
| As two rows above, and output to clients never waits | 20 | 27 | 64 | 80 | 781 | 12.3 | 25.5 | 97 |
| As there, under `SCHED_FIFO` | 30 | 19 | 70 | 5 | 502 | 10.1 | 22.5 | 66 |
| As there, with niceness -15 | 22 | 23 | 68 | 63 | 670 | 9.5 | 22.3 | 64 |

A link waits for the slower of two workers, each event wakes both, and each is bound to a core from which the tunnel preempts it. The last two rows need privileges, and move the wait to the tunnel and the WAL.
`SCHED_BATCH`, a time slice of 0.1 ms, unbound workers, and both workers on one core gained nothing either.

With one worker, turns do gain:

| One worker | Idle | Worker runs | Client's wait | Commit | p50 | The median second's p99 |
|---|---|---|---|---|---|---|
| Long cycles | 63 | 45 | 6.9 | 9.8 | 22.3 | 59 |
| **Turns** | 57 | 51 | 5.8 | 7.6 | **19.3** | **45** |
| Clients send each 6 ms | 43 | 53 | 2.5 | 10.0 | 20.0 | 53 |
| Each 3 ms | 36 | 51 | 0.8 | 13.0 | 22.8 | 70 |
| Each 1 ms | 35 | 51 | 0 | 14.7 | 24.6 | 128 |
| Each 3 ms, and links are written each 2.5 ms instead of in turns | 34 | 52 | 0.8 | 15.0 | 24.4 | 110 |
| Each 3 ms, and the worker wakes for every packet | 32 | 53 | 0.8 | 13.4 | 22.7 | 116 |
| Each 3 ms, and the leader's own batch is synced at once | 33 | 52 | 0.8 | 14.4 | 24.1 | 121 |

**What a client saves by sending sooner, the node loses again.** The clients' rule is therefore unchanged. The last row has 540 syncs a second instead of 390, so a leader's own batch now shares the next sync.

But one worker cannot carry twice the peak. It stored 123,000 of the cell's 150,000 appends/s, in a run in which one machine had lost half of its time.

## One worker for replication, one for clients

If one worker owns all groups and peers, and the other all clients, a link waits for one worker, and the node still uses two cores. Every append then crosses between them twice, but it waited that long behind the other role's work anyway.

| Load | Layout | Workers run | Commit | p50 | p99 |
|---|---|---|---|---|---|
| The peak | Symmetric, long cycles; three runs | 54-55 | 9.3-12.6 | 24-28 | 65-89 |
| | Symmetric, turns; three runs | 67-68 | 9.8-11.2 | 24-26 | 76-129 |
| | **Split, turns,** with weights; one machine lost a third of its time | 55-59 | 7.1-7.5 | **21** | **51-67** |
| Twice the peak | Split, turns, with weights | 64-70 | 10.5 | 29-33 | 64-80 |

These are separate runs on the same machines, whose hosts changed in between.

The cost is that neither role can use the other's idle time. A cluster of a few nodes is limited by its workers and not by packets, so the roles are split only with two workers and at least nine nodes.
`node.replication_threads` overrides that. Splits of three or more workers were not measured on real machines.

## Choice

754e0829 replaces the long cycle's single pass by steps, and deletes the barrier between workers and the wait for the sync. The pressure still sets the cycle's length, and all intervals are shares of it:

| Interval | Share of the cycle | Also tried on 48 machines, without a difference beyond the noise |
|---|---|---|
| Between two reads of the sockets; a sync or another worker ends it early | 1/4 | 0.15 |
| Between two writes to a client | 3/4 | 0.55, 1 |
| Between two writes to a peer, at least; and at most, if the peer is silent | 1/2; 3/2 | 0.65 |
| A leader's own batch waits for another sync | 1/3 | |
| All of them together | | 0.7 times; 1.4 times had 4 ms more |

0e34e6e4 splits the roles. The long cycles that lost are in 61ca79ea, and the symmetric layout remains for small clusters.

By itself, 754e0829 changes nothing on three nodes over loopback. These are three alternating runs against its parent:

| Scenario | Parent | 754e0829 |
|---|---|---|
| `chat-30000`, p99 (ms) | 9.7, 9.0, 9.0 | 8.9, 8.8, 9.0 |
| `chat-65000` | 13.4, 11.1, 11.5 | 11.4, 12.1, 11.3 |
| `chat-100000` | 14.6, 11.9, 13.9 | 12.4, 13.6, 12.7 |
| `routed-340000`, stored appends/s | 215,000, 242,000, 232,000 | 237,000, 201,000, 233,000 |

[The peak of release 0.4](peak-of-release-0.4.md) has the answers to questions 2 and 3.

## Wrong guesses

- The first model counted only waits for batches, and promised 16 ms for turns. It left out that each further wake-up makes all others slower.
- A thread for the socket writes looked promising, because the tunnel preempts the worker at each one. Under `SCHED_FIFO` nothing preempts it, and one worker then had the same median, so it was not built.
- Switching options every few seconds with weights on drove the mean weight to 5 of 32, and spoiled the first run.
