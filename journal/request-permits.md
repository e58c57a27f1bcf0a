# A permit for every request

## Problem

[Budgets](client-budgets.md) covered bodies and pages. For heads and waiting state, each handler charged a constant or nothing, and every route that was added
later had to remember that. An independent tester (a model) [took nodes to nine times their budget](bugs/waiting-requests-exceed-memory.md) with listings, `HEAD` requests,
conditional headers and [health checks](bugs/readiness-checks-exhaust-memory.md).

## Design

1. **One admission.** A route executes only with a `RequestPermit`, which one function creates from a match without a wildcard. The permit covers the request's state,
   what the protocol reads of its head beyond 1,280 bytes, twice, and the uninvited bytes of its body. It ends with the request's future, and so with its client.
   An SSE response and a batch keep it. A request whose token waits for its verification has the same charge in that queue.
2. **A budget for each class:** appends, batches, other writes, tails, reads, lookups, listings, administrative requests and health checks. They share no memory.
   Except for appends and bulk bodies, a token's subject gets seven eighths of what is free.
3. **One deadline** around the whole request, a second after those of its steps. Long-polls and administrative requests have none.
4. **A connection begins 256 requests in a turn,** as many as the turn polls. A refusal holds no permit, and 16 KiB of HPACK can be 1,300 requests.
5. **Unused request slots are reserved** or released. Each connection could keep 1,024 for 15 s.
6. **A complete response that waits for its window** has no permit. It is charged its slot in a backlog of its own, and above 88% of the memory budget is reset at once if that backlog is half full.
7. **A first page** that waits while its read searches for a boundary is reserved, or cut to 2 KiB.

| Alternative, only reasoned about | Why not |
|---|---|
| Charge the whole head | A browser's cookies and token are dropped after parsing, but would cost a third of its node's tails |
| Count the bytes that each route keeps | A new field could be forgotten. No route can keep what the parser has ignored |
| One budget for all requests | A flood without a token would refuse appends |
| A fair share for health checks | Three connections fill a budget before the shares even out, and a refused check ejects the node. A connection with one request at a time needs no permit for it |
| Batches in the budget of appends | During an election, 2,400 waiting batches would refuse every append of a small node |

## The constants were wrong

`charge_each_waiting_request_its_real_memory` counts a thread's live allocations while 64 requests wait for a leader that does not answer. These are bytes
for each request. They include about 550 of the connection and 900 of the router.

| Request | First version | Now | Charged |
|---|---|---|---|
| `PUT` | 8,795 | 5,347 | 4,608 |
| Barrier | 8,281 | 4,833 | 4,608 |
| Batch of one item | 9,812 | 8,220 | 8,704 |
| Fork | 12,215 | 8,767 | 8,192 |
| `HEAD` | | 3,318 | 3,072 |
| `HEAD` with 8,000 bytes of `If-None-Match` | | 11,742 | 16,536 |
| Long-poll | | 3,297 | 4,096 |

The guess had been 3 KiB for all but the procedures. The first version also held each request's future three times: once inline for long-polls, and twice in a box, because an
`async fn` that pins its argument stores it twice. It is now pinned once, and the timers borrow it.

## What the first version missed

Without a token, 4,000 connections sent 1,000 requests for `/readyz` each, to a node with 256 MiB. These are its peaks, in one run each:

| Version | Windows open | Windows of zero |
|---|---|---|
| Release 0.3 | 18,235 MiB | 22,593 MiB |
| Permits, and blocked responses charged their slots | 138 MiB | 302 MiB |
| Also reset near the memory limit, and in their own backlog | 136 MiB | 231 MiB |

An evicted response frees its slot only in its connection's next turn, and 4,000 other connections come first.

Charging blocked responses their slots in the common backlog was a mistake. It then held a third as many, and a flood turned it over so fast that connections lost their unparsed
input. Half of the flood test's requests were never read, and it failed in 3 of 20 runs. With the separate backlog it passed 20 of 20, four at a time on three cores, with peaks of 179-189 MiB.

## Cost

An append takes one reservation, as before, and adds the lengths of its headers. A batch also updates its subject's share, and has one more timer. The main job was not timed with this change alone.

With 256 MiB for each worker, one worker holds about 3,000 waiting batches, 2,800 creations or deletions, 900 to 1,400 lookups and 1,300 listings ([300 were too few](bugs/permits-refuse-ordinary-bursts.md)). Further ones get 503 at once.
Beyond a connection's 16th incomplete body, batches and writes count as bulk, of which about 1,500 fit.

## Open

- Incomplete bodies on many connections [still refuse](bugs/incomplete-bodies-refuse-appends.md) large bodies, and all appends if their token has no subject. There are no quotas.
- A client that does not read its socket fills the common backlog, and so can get slow readers evicted.
- Tokens without a common subject, and the clients of a node without keys, have a share each.

No test that is expected to fail shows the eviction of slow readers.
