# Waits for the bucket

## Problem

[Admission of reads](read-admission.md) kept stored pages from starving local work: the leader reported each with `Reply::ColdPage`. The [row archive](row-archive.md) came
later. Since then any request with a name can wait for the bucket, and nothing reported that. Independent testers (models) stalled the store, and found five outages of hot streams:

| The waiting request held | Effect |
|---|---|
| A whole page of the router's memory | [17 of 28 hot reads were refused](bugs/archive-lookups-starve-hot-reads.md) |
| The shard's budget of lookups | [One large append](bugs/large-write-blocks-archive-lookups.md), or [many small ones](bugs/waiting-appends-block-creations.md), blocked creations |
| One of a group's refresh slots | [A hot tail was silent for 79 s](bugs/archived-tails-block-hot-tail.md) |
| The only probe of a leader search | [Hot appends waited for 10 s](bugs/leader-search-waits-for-bucket.md) |

## Design

Every job reports before it waits for the bucket, and each layer then moves the request to a *cold* budget or refuses it.

| Layer | On the report | Code |
|---|---|---|
| Stored reader | Holds no permit for the disk | `ColdWaitReporter` |
| Shard | Moves the charge from a pool's local instance to its cold one, and sends `ColdPage`. A read that waits for a lookup gets a page of 32 KiB at most | `stored_requests.rs` |
| Router | Returns the credit, the slot of a refresh or a watch, and charges the cold share. A probe confirms its leader, and ends | `cold_waits.rs` |
| Gateway | Moves the request's permit, and gives up its turn among listings, inspections or large forks | `RouterHandle::watch_cold_waits` |

`watch_cold_waits` wraps any future, and learns whether a poll has reached a cold request. So a procedure of many steps needs no parameter for it, and a new route is covered.

Nobody but the leader can refuse a write that it has received. The router therefore cancels it, and the leader answers with a refusal unless the write has continued.

A lookup ends with its last request, and a request with its cancellation or its deadline. Every 100 ms, the router ends the waiting reads of tails whose clients have left.

| Alternative, only reasoned about | Why not |
|---|---|
| Release each permit after 100 ms, as the gateway does for pages | A budget that is released by time bounds nothing, and a probe would still not confirm its leader |
| A first lookup without the bucket, and a second one with a permit | Reads the index pages twice, and does not cover listings or receipts |
| A cold budget beside the router's, instead of within it | The router could hold 168% of its budget. Instead, a large request displaces cold ones while the store is slow |
| Release a large fork's turn on the report | Copies from a healthy store would have no limit. They have eight turns of their own |
| A new reply | Needs a cluster version. Release 0.3 accepts `ColdPage` for any read, and ignores it for other requests |

## Results

The testers' scripts, on three cores, in one run each:

| Requests for hot streams | Before | After |
|---|---|---|
| Refused reads, beside 500 readers of an archived stream | 17 of 25 | 0 of 236 |
| Refused creations, beside an append of 6 MiB | 82 of 85 | 0 of 242 |
| Refused creations, beside 1,200 appends of 30 KB | 79 of 500 | 0 of 500 |
| A tail's delay after a leader change | 79 s | Under 0.1 s |
| The slowest append after a link reset | 9.4 s | 0.01 s |

The simulator's scenario `archive-stall-flood` failed 7 of 16 seeds with the earlier router and without the reports of lookups. It passes 300 of 300.
The gateway is not simulated, so `crates/gateway/tests/http/cold_waits.rs` floods each of its budgets.

A first version wrapped procedures in an `async fn` that pinned them, which stored each twice: a waiting fork held 12,119 bytes, and was charged 8,192.

## Cost

- A burst for archived streams without a cached table gets 503 sooner. With 256 MiB, a worker holds about 300 such reads, and one such append of 8 MiB. Further ones used to wait.
  Of 4,500 simultaneous reads of one such stream beside a store that takes 0.5 s, 2 were refused instead of none, in one run each.
- A large fork first reads one byte, to choose its queue.
- A shard's pools exist twice, and receipts no longer count against queries. The gateway has two more budgets, whose bodies the router's budget also counts.
- Each poll of an append's future reads and writes one field of the router. The main job was not timed with this change alone.

## Open

- A group's queue of pin releases is completed in order. Behind a release whose archived source is unreachable, only the first page proceeds. A `DELETE` releases its own pin.
  `release_pins_behind_release_whose_archived_source_is_unreachable` shows that, and is expected to fail.
- A write does not carry its deadline to the lookup. If its client leaves before the report, it waits in the cold pool until the lookup fails.
- Receipt searches still outlast their requests, because their result answers the next attempt.
