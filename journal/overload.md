# Overload

## Problem

At twice the capacity, throughput must hold, the excess must be refused quickly, and no election may start. The only limit was
the router's memory budget: about 47,000 writes per worker, which is over a second of queue, and one stream could fill it.

The runs below use three 1-core nodes and `bench --workload spread` at 1.5 to 3 times their capacity. The generator retries a 503
within 5-250 ms, so the offered load keeps growing. The machine lost 30-50% of its time to other tenants, which makes
throughput incomparable between runs. Elections and memory still show the mechanisms.

| Version | Campaigns in a run | Peak memory of three nodes |
|---|---|---|
| Memory budget only | 32,161; 18,455 | 3.7 GB; 3.4 GB |
| Shedding, and refused connections paused | 8,745; 17,863; 0; 1,073 | 2.2; 2.7; 1.9; 2.7 GB |
| Shedding, and the input gate | 0; 0; 0 | 1.6; 1.7; 1.6 GB |

The rows differ in their stream counts and pipelining too (100,000 streams with 8 appends in flight in the first row and the first
two runs of the second, then 200,000 and 60,000 with one), so they are evidence, not a controlled comparison.

## When to shed

- **A fixed limit on writes in flight.** Reasoned about. A failover pauses a third of the groups for a second, and must not
  cause client errors.
- **The minimum reply latency of each peer (CoDel).** Reasoned about. One overloaded worker is hidden by its node's other workers.
- **1,024 attempts older than 250 ms, for 700 ms (chosen).** The attempts on a silent node end before that. The limits are then
  2,048 to 5,120 writes, lowest for busy clients and busy groups.

Storage whose commits always take over 250 ms is treated as overloaded once it has that many writes in flight.

## What failed: pausing refused connections

The first design gave refusals a tenth of the CPU, by pausing the input of a connection in proportion to its refusals. Elections
continued. By reading the scheduler, the cause is that hundreds of connections, each with 64 KiB of requests, are ahead of the peer
connections in the run queue. Its constants also assumed a cost per refusal, which a slow machine exceeds.

The input gate replaced it. Connections that read over 8 KiB in a turn, or had a write refused, share 2 ms of measured time per
cycle, first come, first served. Accepted work is never gated. The gate moves the queue into the sockets, where the router cannot
see it, so a gate that stays non-empty for 700 ms starts shedding too.

## Open

Throughput above 90% of the peak at twice the capacity is not shown. On 2-core nodes with 34-51% stolen time, throughput fell during
the run, one of two runs had 155 campaigns, and some seconds had no acknowledgement. On the node that was inspected, leaders refused
three times as many writes as gateways shed, which points to the leaders' own budgets rather than to the gateway.
