# Feeds

Moderation, search and "your answer is ready" could only poll, and one scan of 300,000 streams took 54 s. A feed must have
every creation, closure, deletion and expiry under a prefix exactly once, also a closure by the writer timeout, which no
client sees happen. The goals are 6,000 events/s within 250 ms at p99, with chat's p99 up by at most a tenth.
[The manual](../docs/feeds.md) has the interface.

## Design

**The event commits with the change.** `publish_stream`, `store_append`, `check_timer`, `close_if_regressed` and
`remove_with_event` add a row to the group's outbox of each matching feed. A comparison of the row before and after each entry
would have needed one hook instead of five, but one entry can close, expire and create a stream, and the comparison cannot tell a
deletion from an expiry.

**The source group selects the partition**, by its number modulo the partition count. A hash of the name would need one queue for
each pair of group and partition, so that an unavailable partition blocks no other. This way a group has one queue for each feed, and
the events of one partition key stay in order too. The cost is that there cannot be more partitions than groups.

**Each event has a position: the group's epoch and its index in the outbox.** The header of the partition's group has the last
position of each source, and apply skips the messages up to it.

- An ordinary idempotent producer does not fit. Two leaders cut the outbox into different batches, so a sequence number for each batch
  would repeat or lose events. One for each event must start at zero in every incarnation of the partition, and stores receipts that nobody reads.
- The epoch is that of the event, not of its delivery. After a forced recovery, surviving entries are then still recognized, and new ones that reuse an
  index are not taken for duplicates.
- A read of the outbox needs no quorum round, because applied entries are committed.
- The leader drops delivered entries only about every 10 s or 1,024 entries. Its successor repeats them.

**A gap follows the loss.** A full outbox drops events until its next completion, which adds the `gap`. A consumer that lists the streams
after reading it misses nothing. For the same reason, consecutive gaps are not merged. A group whose epoch differs from its
`synchronized_epoch` reads the registry and then adds a gap, so neither recovery nor restore needed a hook.

**The registry is in a stream group**, the one that owns `__ds/feeds`, and not in the metadata group. It is reachable through
the router, and the attributes of that hidden stream carry the feeds to the bucket for a restore. A change is a compare-and-set there. The
request then installs the set in every group, and the registry group's leader does the same until it has recorded a complete pass. A recovered
registry group [adopts the newest set](bugs/recovery-deletes-feeds.md) of any group, and raises its version above all earlier ones. That can bring back a deleted feed, which gets a gap and continues above its old indexes.

**A partition is recognized by its content type's `profile`**, which survives a restore. That decides only whether a leftover stream at a
partition's name may be replaced. Events are suppressed by name and ID, or a client could hide its stream from moderation with a header.

**Erasure.** An event keeps a deleted stream's name for up to 1.125 retentions, and the trimmed bytes then wait for a round of erasure. So
a group that has held a partition shortens its erasure period by that time, and the retention is limited to a quarter of the deadline. Backdating the
trim's tombstone would not work, because only the first tombstone decides whether a round is due.

## Measurements

Three nodes with one worker each, 3,072 groups, the development profile. The nodes and both generators shared three cores, which
other jobs used too: the load average of the 32-core machine was 39 to 119. Each run has `feed_latency URLS PARTITIONS 6000 12`
beside `tailwater bench --routing leader --rate 2000`. Runs without a feed have the same 6,000 writes/s, and alternate with those with four partitions.
Every run with a feed checked that each event arrived once and in order.

| Delivery | Event p99 (ms) | Chat p99 without; with the feed (ms) | Nodes' CPU without; with (s) |
|---|---|---|---|
| One write for each group, a quorum round for each read (one pair) | 60 | 537; 14 | 26.3; 36.1 |
| No quorum round (load average above 99) | 124, 247, 446 | 23, 28, 43; 46, 156, 241 | 23.3, 25.0, 24.0; 29.7, 27.7, 26.4 |
| One write for each worker and partition, completions every 10 s instead of 5 s (chosen) | 77, 53, 60 | 15, 18, 9; 26, 9, 15 | 26.2, 27.2, 30.3; 29.1, 29.2, 32.3 |

Those runs differ from each other by more than the tenth, and ran under different loads, so they do not separate the gain of each change.

The next ones had a release build, on an otherwise idle virtual machine with 32 EPYC cores: `scripts/benchmark.sh no-feed-20000 feed-20000`, three or four times.
That is three nodes of two cores, with 20,000 routed chat appends/s for 20 s. Event p99 was 50-51 ms in all eleven runs, and a `PUT` took 110-135 ms.

| Change | Chat p99 without the feed (ms) | With it (ms) | Rise of the median |
|---|---|---|---|
| None | 8.45, 6.14, 5.73 | 7.20, 6.75, 6.05 | 10% |
| A round visits borrowed tasks, and has their states in a hash map | 6.30, 6.18, 6.14, 6.62 | 6.85, 7.17, 6.62, 6.94 | 11% |
| Also, each group has its own completion delay, from 5 to 15 s (chosen) | 7.26, 6.05, 6.11, 6.24 | 6.66, 6.88, 6.53, 6.56 | 7% |

Both goals are met, the second with little margin: one pair rose by 14%, and the gain of the last change is within the noise. The nodes use 3-7% more CPU with the feed.
I had expected the clone of the feed for each led group and round to cause the rise, but removing it gained nothing measurable. The next candidates are the outbox rows,
which a checkpoint usually writes before their completion deletes them.

## What I got wrong

- I kept each source's position in a producer row, and sent one write for each group. At two events per second and group, every event was
  a write of its own, so a feed doubled the writes that it reported. One write for many groups cannot load a row for each, so the positions moved to the header.
- The metadata group has a header and an epoch too, and asked to be synchronized. The simulator found the resulting panic in 10 of its first 51 seeds.
- `recover_and_export_many_groups_despite_store_errors` failed with 49 of the 65 objects that it needs, although it uses no feed. A cluster at version 4 writes a version
  record, whose name draws a random number, which moved the first checkpoint into the test's creations. With that checkpoint at other times, the count was 49 to 105 at
  version 4 and 70 to 107 at version 3. Waiting for the first checkpoint gave only 50, so the test now also has a long flush interval. Its assertion is unchanged.

## The review

A second reading before the feature's second landing found these. Each has a test that fails without its fix, except where noted.

| Finding | Fix |
|---|---|
| An operator who shortened `streams.erasure_deadline` kept the feed's longer retention, so names outlived the deadline | Each `Maintain` step carries the node's current limit |
| A trim under a clock that was far ahead set the next trim to that future, so the partition was never trimmed again | The header has the time of the last trim, and a trim is due at any distance from it. An empty partition needs none |
| A client that took a partition's name during the `PUT` caused a 409, but the feed existed, and its events waited forever | The request deletes the feed that it has added. If an earlier attempt has added it, the feed stays, and its alert fires |
| A new feed replaced a client's stream that had the partition's content type, such as a copy of a partition | Clients cannot create a stream with that type |
| A node with an empty disk answered "finalize the upgrade" until it had heard of the version. The simulator counted 6 such answers in 300 seeds, and accepted them | It answers 503 until the coordinator has confirmed its version. The simulator now fails on that answer, but reaches the window too rarely to guard it in CI |
| The outbox's capacity was a constant of apply, so no test with faults could reach it | It is a field of the feed |
| Nothing showed a stalled delivery | `tailwater_feed_delay_seconds` and an alert |

## Tests

- `crates/streams/tests/state_machine/feeds.rs` compares a partition with a model, under overlapping and late deliveries, checkpoints and restarts.
  Its scenarios cover overflow, trimming, refusals and the recovery of each of the three roles. The golden log has version 4.
- The simulator's consumers read during the faults, because a short erasure deadline trims events within seconds. A missing event needs a gap after the
  name's previous event. The first checker excused every event of a partition that had any gap, and passed a source group that reported no gap after its recovery.
- Deliberate bugs failed `feeds` first at these seeds: no deduplication 1, no event for the writer timeout 3, no gap after an overflow 8, a skipped entry 30.
  No gap after a recovery failed `feeds-recovery` at seed 33.
- The fault harness has a feed in every run. To know that no event is still on its way, it waits for the event of each stream's final state.
- The simulator's `upgrade` first gave its next release the versions 4 to 5. Two of 40 seeds failed: a disk that has lost all but its identity looks like one of release 0.2, which
  such a binary refuses. The identity file [now has the version](bugs/identity-only-disk-refused.md).

## The chat example

The page cannot read a feed, which has all users' names. It already saw closures through its tails, but only while it was open. So one server process consumes the feed, and
appends a notice to the user's own stream, which is also where a push message would go.

## Known limits

- After a recovery of the partition's group, or a restore, the closed stream is replaced at once. Its unread events are lost, behind a gap.
- A restore gives each partition one gap for each of its groups, which is 3,072 in all by default.
- If a restore loses a feed but keeps its partitions, they stay as closed streams that nothing trims.
- The reads of one delivery wait for each other, so a group that has just lost its leader can delay the others in its batch.
- One group delivers at most 1,024 events in 40 ms. A longer burst above that rate under one partition key overflows its outbox.
- An outbox is bounded in events, not in bytes. Its entries have no age limit, so an unavailable partition delays the erasure of their names.

## Rules in detail

The [manual](../docs/feeds.md) leaves out these details.

### Requests

The requests for feeds need `admin` on the empty prefix, and [cluster version](../docs/upgrades.md#cluster-versions) 4. An ID has 1 to 64 ASCII
letters, digits, `-` or `_`. A cluster has at most eight feeds.

| Request | Does | Success |
|---|---|---|
| `PUT /v1/feeds/{id}` | Creates the feed. Every change after the response has its event | 201; 200 if it exists with the same settings |
| `GET /v1/feeds/{id}` | Returns its `id` and settings | 200 |
| `GET /v1/feeds` | Returns all of them in `feeds` | 200 |
| `DELETE /v1/feeds/{id}` | Deletes the feed, its partitions and its undelivered events | 204 |

| Field of the `PUT` body | Default | Meaning |
|---|---|---|
| `destination` | Required | The partitions are `DESTINATION/0` and so on. Those names must be free. At most 256 bytes |
| `prefix` | Empty | The start of the reported names. At most 256 bytes |
| `events` | All four | A list of `created`, `closed`, `deleted` and `expired` |
| `partitions` | 1 | From 1 to 64, and at most the number of groups. Use one for each consumer process |
| `retention` | `1d` | How long events are kept. At most a quarter of `streams.erasure_deadline`, which is 42 hours by default |

A refused `PUT` creates no feed. A `PUT` or `DELETE` needs every group. If it fails with 504, the cluster may still complete it, so repeat it. A 404 of a `DELETE`
[waits for earlier deletions](bugs/repeated-feed-deletion-returns-early.md). Settings cannot
change: create a second feed, and delete the first once its consumers have moved.

| Client | Calls |
|---|---|
| Command line | `tailwater feed create`, `show`, `list` and `delete` |
| Rust | `create_feed`, `get_feed`, `list_feeds` and `delete_feed` of `Client` |
| Python | `create_feed`, `list_feeds` and `delete_feed` of both clients |
| TypeScript | `createFeed`, `listFeeds` and `deleteFeed` of `Client` |

Each library has the type `FeedEvent` for the messages. The chat example has a [complete consumer](../examples/chat/notifier.js).

### Events and gaps

| `event` | When |
|---|---|
| `created` | A stream is created, or a fork is complete. A stream that is created closed also gets `closed` |
| `closed` | A client, the writer timeout or a [forced recovery](../docs/recovery.md#cluster-recover) closes it |
| `deleted` | A client deletes or purges it, also if it has forks |
| `expired` | Its TTL, expiry time or retention has passed, and the next request or the periodic scan removes it. By default that scan runs once a minute |
| `gap` | Earlier events may be missing. All fields but `event` and `time` are `null` |

Clients cannot append to, close, trim, change, fork or delete a partition, and get 409 `owned_by_feed`. A purge of a prefix
skips partitions. No feed reports the changes of a partition. Its content type, `application/json; profile=tailwater-feed`,
is reserved, so the creation of any other stream with it gets 400.

A feed never delays or refuses a write. While a partition is unavailable, its events wait in the *outbox* of their
stream's group, where each takes about 40 bytes of disk besides its name. The metric `tailwater_feed_delay_seconds` shows the
longest such wait. If events may have been lost, the partition gets a `gap` after the loss:

| Cause | What the consumer sees |
|---|---|
| An outbox was full, because its partition was unavailable or one group kept emitting over 25,000 events/s. It holds 4,194,304 events divided by the number of groups, but at least 8,192 and at most 131,072 | One `gap` from that group, after the events that it kept |
| A forced recovery of a group with source streams | One `gap` from that group. Events just before it may describe changes that the recovery discarded. The streams that the recovery closes get `closed` only when they are next used |
| A forced recovery of the partition's group | The partition ends as `failed` or is deleted, and an old offset gets 410. Read its new incarnation from the start, which is a `gap`. It can repeat events of the last seconds before the recovery |
| An accepted [loss of archived streams](row-archive.md#a-lost-table) | One `gap` from that group. The lost streams get no event |
| A [restore](../docs/recovery.md#cluster-restore) | The feed is kept. Each partition starts a new incarnation with a `gap`, and gets another from each of its groups |

A restore, or a forced recovery after which no group has the change, can also undo the latest creation or deletion of a feed, so check `tailwater feed list` afterwards.
The partitions of a feed that a restore has lost can remain as closed streams. Delete them, or create the feed again.

### Retention and erasure of events

An event is trimmed between one and 1.125 times the retention after its delivery. Events contain names, so a group that
holds a partition [erases](../docs/tiering.md#erasure) that much earlier. The name of a deleted stream therefore still leaves the
cluster within `streams.erasure_deadline`, unless an unavailable partition has delayed its event. If you shorten that
deadline later, existing feeds keep events for at most a quarter of the new one.

### Delivery

The entry that creates, closes or removes a stream also adds an event to its group's *outbox*, one for each matching
[feed](../docs/feeds.md). The group's number selects the partition. Every 40 ms each worker sends the new events of the groups that it
leads, in one write to each partition. The header of the partition's group has each source group's last position, and earlier events are skipped, so any leader can repeat a delivery. The
group that owns the name `__ds/feeds` orders changes of the feeds, and its leader installs them in all other groups.
