# Throughput beyond the capacity

## Problem

More offered load lowered the throughput. With [many active streams](many-active-streams.md), 55,000 appends/s were stored, but only 33,000-43,000 of 65,000.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| A refused writer returned after 0.1-0.3 s, so retries grew with the backlog. Beyond the budget for delayed refusals, nothing slowed them | 106,000 refusals/s beside 16,000 appends/s, at about 3.5 µs each | 88560346 gives each refused append the next slot of the worker's own rate of stored appends, at most 6.5 s ahead, in `Retry-After` |
| A write got its session tag before it waited for credit. It then held the session's low-water mark, so every replica kept, searched and checkpointed the outcomes of all later writes | Those searches were among the largest items of the overload's profile | f1869a51 tags a write when it is first sent |
| Each refusal was held for up to 2 s. After a short shortage most producers waited there, the leaders idled, and then all returned at once | Seconds with 13,000-25,000 of 85,000 appends/s, no refusals and half-idle workers | The hold exceeds 0.2 s only while refusals outnumber stored appends. It came after the runs below, and was [measured in a drain](background-pacing.md#a-stall-at-70-of-the-capacity) |

## Results

Three one-core nodes on a 32-core AMD EPYC virtual machine, with five such clusters at once and a new one for each figure. The builds had no link-time optimization. A figure is the
acknowledged thousands a second in 10 s, after 8 s of the same load. The chat runs kept their data in memory. The first two changes were measured only together.

| Load | Offered | 2a629094 | 88560346 |
|---|---|---|---|
| Even appends over 1 million streams, 512 MiB | 45 | 29 | 33 |
| | 60 | 28 | 37 |
| | 100 | 22 | 33 |
| | 250 | 16 | 49 |
| Chat in routed batches | 150 | 89 | 94 |
| | 180 | 108 | 109 |
| | 300 | 108, 107 | 115, 122 |
| | 750 | 83, 102 | 84, 96 |
| Chat over HTTP/2, with readers | 130 | 81 | 81 |
| | 160 | 89 | 89 |
| | 260 | 84, 88 | 94, 95 |
| | 650 | 64, 78 | 61, 74 |
| Chat over HTTP/1.1 | 60 | 60 | 60 |
| | 100 | 62, 68 | 67, 68 |
| | 250 | 68, 68 | 62, 69 |

The machine's speed rose during the series, so compare only within a row. The collapse of even appends is gone, and chat holds its rate at up to three times the capacity.
**At about seven times, chat still loses a fifth to a third.** There, few requests are refused. The likely cause is that tens of thousands of conversations take turns, so each append misses the CPU's
caches and rewrites its row. The run with 4 million streams was not repeated.

## What failed

These were single runs with a shared disk and much stolen time, so only large effects would have shown.

| Attempt | Result |
|---|---|
| A credit of at least 1,024, on the guess that refusals lengthen the worker's turns and so shrink the credit | Chat gained up to a third, but commits took up to 600 ms, and even appends stored less and timed out |
| A quarter of the time for client input, instead of half | No gain. The excess waited in the sockets until clients timed out |

A refusal costs about a tenth of an append, so no server that answers every request can hold its rate under any number of new ones. Leaving some connections unread would, but was not built:
their requests would get no answer.

## Next things to try

1. Clients that ignore `Retry-After` were not measured.
2. Leaders move up to 134 times a second while all nodes are equally overloaded.
3. See [the drain at a high load](background-pacing.md#a-stall-at-70-of-the-capacity).
