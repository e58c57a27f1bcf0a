# A memory budget that holds

## Problem

The shares of `node.memory_budget` were reasoned, and nobody had compared them with the resident size. Three nodes with
1 GiB each were filled to 20 million streams under chat traffic, and then overloaded with 20,000 appends/s spread over
all of them. The machine was saturated by other work, with up to 48% steal time, so only the sizes mean much.

| Phase, before any change | Resident |
|---|---|
| First 1.5 million streams | 717-753 MiB |
| 5 to 20 million | 848-941 MiB, flat |
| Spread appends, overloaded | **1,497-1,634 MiB** |

The wrong guess was that some table grows with the stream count. None does. The caches and unsaved changes explain about
400 MiB of the 940. The rest was attributed, without a heap profile, to each checkpoint's temporary copies and to free
pages, which the allocator keeps for five minutes.

## What the audit found

| Finding | Change |
|---|---|
| Free pages and temporary copies are in no share, and the shares add up to more than 100% | A thread reads the resident size, releases free pages above 70%, and shrinks two shares above 80% |
| Unsaved changes reached 364 MiB against a share of 123. Only new entries were refused, and an append to an idle stream takes several times its entry's memory when it is applied. | Applying pauses at 1.5 times the share |
| That append reserved room for four appends and 32 receipts | No spare room in the first run after a row is loaded |
| Writes queued behind row loads until they timed out | Refused above 8,192 pending loads |
| The floors of 20 MiB come to 4.4 GiB with 32 workers, in a default budget of 2 GiB | At most one worker for each 256 MiB by default, and a warning otherwise |
| Each peer's send queue had its own limit | A limit on their sum |
| Each group kept its largest queues of proposals and parked writes | They shrink when empty |

The first two were measured; the others come from reading the code. The changes were not measured one by one.

## Options for the total

| Option | Verdict |
|---|---|
| Shares that add up to 100% with worst-case overheads | Would about halve every cache and queue, to cover a combination of loads that does not occur. Not built. |
| Count live bytes in the allocator | A shared counter on every allocation, and it misses fragmentation. Not built. |
| Refuse all writes above a resident size | A node whose memory is in caches or tails would never recover. Not built. |
| Release pages first, then shrink shares, never to zero | Chosen. Below 70% it changes nothing. |

## After

| Phase | Resident |
|---|---|
| 2 million streams | 542-564 MiB |
| 12 million | 694-702 MiB; peak 717 |
| 13 million, overloaded by spread appends while creation continued | Peak 805-932 MiB |

This is not a controlled comparison. The second run had 1,200 creations in flight instead of 4,000, its spread appends went
to 300,000 streams, and it was stopped at 13 million streams for lack of time. Its checkpoints also
[waited for compaction](row-store.md#what-failed).

## What still grew

The resident size rose from 550 to 700 MiB between 2 and 13 million streams, and in the soak from 164 to 184 MiB. The guess was
that the row store pins filters and indexes. A temporary allocator wrapper counted the live bytes of each size class, and
reported their lowest sum in each 20 s.

| Streams | Live | Resident | Blocks of 2-8 KiB | Row cache's array |
|---|---|---|---|---|
| 2 million | 340 MiB | 584 MiB | 72 MiB | 204 MiB |
| 9 million | 378 MiB | 653 MiB | 108 MiB | 204 MiB |
| 19 million | 392 MiB | 668 MiB | 113 MiB | 204 MiB |

The guess was wrong. The block cache was still filling at 2 million, and nothing else of any size grows. The resident size
follows the highest peak of temporary memory, because free pages are kept up to 70% of the budget.

The row cache's array had doubled to 102 MiB in each worker, for a share of 72 MiB. Its capacity is now reserved at the start,
which avoids the copies. That change was not measured by itself.

| Soak, budget 256 MiB | Live | Resident | Blocks of 4-8 KiB |
|---|---|---|---|
| 80 s | 16 MiB | 162 MiB | 7 MiB |
| 260 s | 40 MiB | 177 MiB | 22 MiB |
| 740 s | 44 MiB | 183 MiB | 23 MiB |
| 900 s | 46 MiB | 209 MiB | 23 MiB |

No leak was found. The block cache fills for four minutes, because it keeps the blocks of deleted tables until it evicts them.
The rest of the live growth matches the row cache's array, which doubled from 3.2 to 6.4 MiB and keeps deleted streams until its
share is full. At 8 new streams a second that takes hours, so the soak does not see its end; the run above does. A soak of 1,500 s
without the wrapper stayed at 192-198 MiB from 500 to 1,200 s, and ended at 207 MiB.

## Open: the allocator's overhead on a small node

That node's resident size is four times its live bytes. It stepped up by 25 MiB at about the time of one 700 ms stall, and did not
come down again. After 300 s it was 178 MiB with the defaults, 168 MiB with `MIMALLOC_PURGE_DELAY=100`, and 143 MiB with
`MIMALLOC_ALLOW_THP=0` (one run each). So most of it is neither free pages nor huge pages, and the likely cause is partly used
pages in each thread's heap. Neither option was taken, because [both cost latency](worker-pacing.md).

With 1 GiB, a node that an overload had driven to 854 MiB was back at 691 MiB within 20 s. After two other overloads, nodes were still
at 740-840 MiB after 40-60 s.

## Under a hard limit

An overload reached 103% of 512 MiB. A harder scenario, `after-chat-overload`, has 3,072 groups, full caches, 70,000 idle tails and
immediate retries. Unless stated, the figures are the kernel's high-water mark on a busy 32-core machine.

| Change | Peak | Afterwards | Runs |
|---|---|---|---|
| None, without the idle tails | 93% | 84% | 1 |
| Only `MIMALLOC_ALLOW_THP=0`, likewise | 82% | 75% | 1 |
| None | 96% | 85% | 1 |
| `cf7b25c`: no huge pages after the first release, and refusals above 88% | 89-93% | 81-82% | 4 |
| The same, four overloads of 40 s in a row | 90, 94, 94, 95% | 83, 83, 84, 85% | 1 |
| The same with 1 GiB and twice the tails | 75% | 70% | 1 |
| The same, `after-overload` | 85-88% | 68-70% | 3 |

On 4-core virtual machines, each node then had a cgroup of 512 MiB without swap. No node was killed in one run each of
`after-overload` (peak 95%), `after-chat-overload` (94%), `many-large-appends` (71%), `awaited-bodies` (62%), `stalled-resumes` (46%),
`large-message-replay` (39%) and `large-message-live` (22%).

With 3,072 groups and 512 MiB, the size did not return, and `memory_low` stayed set. About 135 MiB are live beside the row
cache's array, but they pin 4,200 allocator pages. The guess that idle threads keep empty pages explains little: collecting on 16 threads
from a debugger freed 23 MiB. The block cache cannot be emptied through its library.

## What held the memory

A temporary thread listed the allocator's pages by block size, with their live and resident bytes. After `after-chat-overload`, blocks up
to 1 KiB had 26 MiB live in 122 MiB of pages. Each worker's [allocation cache](cpu-per-append.md) keeps up to 1,024 blocks of each size, and
after an overload each lies in another page. Idle threads also keep empty pages, which the monitor's thread cannot free.

| Change, one run each | The three nodes, 13 s after the load |
|---|---|
| None | 80, 79, 82% |
| No allocation cache | 71, 76, 79% |
| `6afab86`: above 70%, each worker and pool thread empties its cache and frees its pages every 3 s | 67, 68, 69% |

Three alternating runs of the scenario then ended at 69, 70 and 69%, against 83, 81 and 83%. Their peaks were 90-92% in both versions.
About 130 MiB of the rest are the row cache and the block cache, which stay full by design.

## Replicas that lag in an overload

On a busy machine, `after-overload` peaked at 122% in one run. Its load was repeated beside a build on the same cores, and with one node
confined to one core. A node then reached 163% and 189%, while followers fetched snapshots. The growth was about 380 blocks of 0.6-1.5 MiB.

A checkpoint saves each group's unapplied entries in its Raft state, and a view held the states of all groups. Each open transfer thus
kept a copy of the node's log. Since `4bee831`, a view holds only its own group's record.

That is not enough. With the confined node, six runs still peaked at 99-120%, with about 100 such blocks, and `after-overload`
itself at 114, 95 and 112%. The blocks' owner was not identified.
The candidates are up to 64 encoded snapshot responses that wait for their turn, which are in no budget and carry unapplied entries that
the receiver discards, and the copies of the Raft states that a checkpoint makes.

A heap profile later [found the owners](bugs/long-names-exceed-memory.md). With their fixes, `after-overload` peaked at 84% against 111%, in one run each.

## Single runs of release 0.1

Three nodes with two cores and 1 GiB each, over loopback on an 8-core virtual machine.

### Twenty million streams

| Streams | Resident size of the three nodes | In a second run | Rows of one node, with the change log |
|---|---|---|---|
| 2 million | 569-600 MiB | 573-662 MiB | 384 MiB |
| 5 million | 634-652 MiB | 631-677 MiB | 833 MiB |
| 10 million | 667-680 MiB | 665-705 MiB | 1,697 MiB |
| 15 million | 667-682 MiB | 665-709 MiB | 2,218 MiB |
| 20 million | 669-681 MiB | 681-709 MiB | 2,783 MiB; 2,572 MiB once compaction has caught up |

Creation saturated the cores at 40,000 streams/s, so 2 million were reached after 40 s, before the caches were full. Meanwhile
up to 2% of the chat appends got 503 and succeeded on retry, and their delivery p99 was 60-730 ms.

| Appends spread over all 20 million | p50 and p99 | In the second run |
|---|---|---|
| 10,000/s | 2.2 and 22 ms | 6.4 and 34 ms |
| 20,000/s | 5.9 and 61 ms | 11 and 78 ms |
| 30,000/s | 23 and 156 ms | **Overloaded:** 74 ms and 24 s, with 821 MiB resident |

Only the overloaded run had errors, and its appends succeeded on retry. Plan with at most 20,000 appends/s to idle streams on
such nodes, because 30,000/s [saturates their cores](row-store.md#resident-filters). The second run used a later build.

### One large group

With `--groups 1`, `tiering.flush_interval=5s` and `tiering.hot_retention=0s`:

| Measure | 50,000 streams | 5 million streams |
|---|---|---|
| Append to a random stream at 1,000/s, p50 and p99 | 1.1 and 2.5 ms | 2.0 and 15 ms |
| Read of a random stream from the bucket at 1,000/s, p50 and p99 | 1.1 and 1.8 ms | 4.1 and 16 ms |
| Expiry of 20,000 streams, from the first to the last | 4.7 s | 4.8 s |
| From start to ready after `kill -9` | 0.2 s | 0.2 s |
| Full snapshot onto an empty disk, from start | 7.6 MB, 1.1 s | 634 MB, 22 s |
| Resident size of that node afterwards | 79 MiB | 111 MiB |

### Merging in the bucket

Chat at 20,000 appends/s with `--groups 192` and `tiering.flush_interval=2s`, in alternating runs of 20 s. The merges
rewrite as many bytes as are uploaded, as they do with the default settings.

| `tiering.compaction_interval` | Delivery p50 | Delivery p99 |
|---|---|---|
| `1h`: no merges | 2.9, 2.9, 3.0 ms | 22, 10, 18 ms |
| `10s` | 3.3, 3.2, 3.2 ms | 21, 15, 13 ms |

### Memory under other loads

These ran on a 32-core virtual machine whose cores were saturated by other work.

| Load | Highest resident size of a node |
|---|---|
| Idle, 3,072 replicas | 97 MiB, and 0.06 cores |
| 4 MiB appends to 200 streams, overloaded | 732 MiB |
| 20,000 producers on one stream | 460 MiB |
| 350,000 appends to 10 streams, overloaded | 132 MiB |

## Rules in detail

The [manual](../docs/capacity.md#memory) leaves out these details.

Each cache and queue has a [share](../crates/node/src/config.rs) of `node.memory_budget`. A full cache evicts, and
requests wait at a full queue. Above 70% of the budget, a node returns free pages to the system, which costs latency.
Above 80%, it shrinks its queues and sets `tailwater_memory_low`. Above 88%, it refuses most new tails and busy clients'
writes.

With 512 MiB and two workers, the scenarios of `scripts/heavy-clients/run.mjs` peak at
[92% or less](memory-budget.md), and an overload of 300,000 streams with names of 1 KB at [83-90%](bugs/long-names-exceed-memory.md).
After an overload, such a node returns to 70%. With 256 MiB, one worker and too little CPU time, that overload reaches the whole budget, so leave a
margin of a third below a hard limit. A node with less than 256 MiB per worker [does not start](bugs/small-node-exceeds-memory-budget.md).
