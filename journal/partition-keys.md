# Partition keys, and the share of other listings

**Problem.** Whole names were hashed, so each page of a listing queried all 3,072 groups. It took 29-200 ms of CPU even if it was empty, and failed if any group did.
A token with `read` on any prefix could repeat it, which raised other streams' median latency tenfold.

## Where a user's streams are

| Option | Result |
|---|---|
| A secondary index by name | Not built. Each creation, deletion and expiry would need a second group's commit, and a repair after a partial failure |
| An index that a feed maintains | Not built. A listing would lack recent writes |
| Braces, as in `user/{7}/` | Not built. They need escapes in URLs, and a listing's prefix would have to be parsed |
| **Hash a name only through the first delimiter** (e773a03e) | Every extension of a prefix that contains the delimiter has the same key, so the listing is one linearizable query |

The delimiter is fixed at creation, because changing it would move streams between groups. So existing clusters have none. The cost is that one thread serves a key.

The Rust client's `choose_stream_name` draws suffixes until a preferred node leads the name. After a partition key no suffix changes the leader, so it would never have ended.

## Other prefixes

A worker runs one such page at a time, and is charged its latency, up to 50 µs for each group. Beside live traffic, it then pauses for 19 times as long. Clients take turns:
each has at most one request in the worker's queue. The share was two pages at a time for each worker, without a pause.

The first version had one timeout for both waits. A client with a backlog then reached its turns with almost no time left, and got 14 pages while a client with
two requests got 190. Each wait now has its own timeout.

## Measurements

`scripts/heavy-clients/listings.mjs NEW OLD` at 5c143dfb and fe32525d, alternately, three times each: 1 million streams of 5,000 users on three nodes with one thread each.
Both clusters and the clients shared four cores of an AMD EPYC virtual machine, whose load average was 10-145 for 32 cores. The CPU time is the sum over the nodes, less that of an idle cluster.

| One user's 200 streams | fe32525d | 5c143dfb |
|---|---|---|
| CPU time by partition key, one request at a time | 215, 234, 267 ms | 1.23, 1.37, 1.61 ms, newest first and with titles |
| The same, 12 at a time | 156, 186, 161 ms | 1.27, 1.44, 1.34 ms |
| Median latency of the former | 111, 100, 123 ms | 1.6, 2.3, 2.4 ms |
| CPU time for a prefix without a key | 247, 240, 234 ms | 244, 230, 250 ms |
| Such pages a second, for one client of an idle cluster | 7.4, 9.1, 10.2 | 3.2, 5.7, 5.1 |

| Delivery of 1,000 chat appends/s, p50 / p99 in ms | fe32525d | 5c143dfb |
|---|---|---|
| Alone | 2.9 / 14, 1.5 / 30, 565 / 4,129 (at a load average of about 145) | 1.6 / 14, 1.6 / 9, 1.3 / 19 |
| Beside 24 connections that repeat a listing without a key | 36 / 1,679, 20 / 49, 22 / 533 | 1.7 / 28, 1.9 / 33, 1.5 / 34 |
| Pages a second that those got | 13, 20, 19 | 1.3, 1.3, 1.3 |

The goals were 1 ms by key and 5 ms for any other prefix. **The first is met only in the best runs, and the second is missed.**

- By key, the profile is flat. About 45% is in the read threads, where the largest item, a tenth of the total, is allocation: a scan copies each key and value into a buffer of its own. About 40% is in the workers,
  which encode the entries twice and send them.
- A later series of four rounds of 5 s alternated 5c143dfb with a later main whose scans copied their rows into shared chunks of 16 KiB. One request at a time took 0.84, 1.20, 1.46
  and 1.96 ms without that, and 1.02, 0.82, 1.28 and 1.46 ms with it. Twelve at a time took 1.05, 0.88, 1.20 and 1.33 ms, against 0.91, 0.66, 1.05 and 1.33 ms. The gain is smaller than the
  spread between rounds, and the row store's read path was being replaced, so the change was not kept.
- Any other prefix still costs 80 µs for each group: a quorum round, a blocking job and a seek in each sorted run. The goal leaves 1.6 µs. That needs one query and one confirmation for each
  worker instead of each group, and a filter that skips the groups without the prefix. It was not attempted.

## Rules in detail

The [manual](../docs/conversations.md) leaves out these details.

| Name | Partition key |
|---|---|
| `user/7/~/chat/42` | `user/7/~/` |
| `user/7/~/chat/42/~/draft` | `user/7/~/` |
| `user/7/chat/42` | None: the whole name is hashed |

`tailwater cluster init --partition-delimiter TEXT` and the same option of `tailwater dev` choose another delimiter of
up to 16 bytes, or none with `''`. It cannot change later, and a [restore](../docs/recovery.md#cluster-restore) inherits it. Clusters that were
created by release 0.2 or earlier have none. `GET /v1/routes` shows it as `partition_delimiter`.

`GET /v1/streams` takes `prefix`, `after` (a name), `limit` (1 to 1,000, the default) and `order`, which is `name` or
[`-updated`](../docs/conversations.md#list-newest-first). With `include_deleted=true`, which the body confirms as `includes_deleted`, it
also lists soft-deleted and just expired streams. `GET /v1/metadata/{name}` returns one element of `streams`, and does not restart a TTL.

Names are in bytewise order. Pass `next_after` as `after`, to any node, until it is `null`; an earlier page can be short
or empty. A page reflects every write that was acknowledged before its request. A listing is not a snapshot, but a stream
that exists throughout appears exactly once.

A `prefix` with a [partition key](../docs/conversations.md#partition-keys) queries one group. For any other prefix, each page queries
every group and gets 503 if one is unavailable, so use those only for administration. Each worker thread spends at most a
twentieth of its time on such pages while it has live traffic, and otherwise half. [Clients](../docs/http-api.md#overload) take turns. A page gets 503
`overloaded` after waiting for 5 s behind its own client's pages or behind other clients, and at once if 16 of its client's wait.

A token that allows only `delete` on that prefix is enough. It may list a prefix with a partition key if it sends `include_deleted=true`, and
then gets `null` in place of the attributes. If a stream has a fork outside the token's scopes, its purge gets 401 `token_insufficient`, and
that stream and its forks remain. Only if that fork is created during the purge can some of them be deleted already. A token with `delete`
on the empty prefix completes the purge, which the command and `purge_prefix` stop at the first such stream.
