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
- The leader drops delivered entries only every 10 s or 1,024 entries. Its successor repeats them.

**A gap follows the loss.** A full outbox drops events until its next completion, which adds the `gap`. A consumer that lists the streams
after reading it misses nothing. For the same reason, consecutive gaps are not merged. A group whose epoch differs from its
`synchronized_epoch` reads the registry and then adds a gap, so neither recovery nor restore needed a hook.

**The registry is in a stream group**, the one that owns `__ds/feeds`, and not in the metadata group. It is reachable through
the router, and the attributes of that hidden stream carry the feeds to the bucket for a restore. A change is a compare-and-set there. The
request then installs the set in every group, and the registry group's leader does the same until it has recorded a complete pass. A recovered
registry group raises its version above all earlier ones. That can bring back a deleted feed, which gets a gap and continues above its old indexes.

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

The first goal is met. **The second is not shown**: the runs differ from each other by more than the tenth, and the medians are equal only by chance.
The rows ran under different loads, so they do not separate the gain of each change. A `PUT` on 3,072 groups took 110 to 230 ms.

## What I got wrong

- I kept each source's position in a producer row, and sent one write for each group. At two events per second and group, every event was
  a write of its own, so a feed doubled the writes that it reported. One write for many groups cannot load a row for each, so the positions moved to the header.
- The metadata group has a header and an epoch too, and asked to be synchronized. The simulator found the resulting panic in 10 of its first 51 seeds.
- `recover_and_export_many_groups_despite_store_errors` failed with 49 of the 65 objects that it needs, although it uses no feed. A cluster at version 4 writes a version
  record, whose name draws a random number, which moved the first checkpoint into the test's creations. With that checkpoint at other times, the count was 49 to 105 at
  version 4 and 70 to 107 at version 3. Waiting for the first checkpoint gave only 50, so the test now also has a long flush interval. Its assertion is unchanged.

## Tests

- `crates/streams/tests/state_machine/feeds.rs` compares a partition with a model, under overlapping and late deliveries, checkpoints and restarts.
  Its scenarios cover overflow, trimming, refusals and the recovery of each of the three roles. The golden log has version 4.
- The simulator passes `feeds` and `feeds-recovery` on seeds 0..200, and `feeds-upgrade` and `archive-feeds` on 0..60. `feeds-upgrade` goes from version 3 to 4 with
  rollbacks, but both of its releases are one build.
- Deliberate bugs fail `feeds` on seeds 0..20: no deduplication in 20, a skipped entry in 17, no event for the writer timeout in 15. A source group that reports no gap
  after its recovery passes `feeds-recovery` on those seeds, probably because the partition's own gap excuses it. `deliver_reused_indexes_after_recovery_of_the_source` catches that one.
- The four process tests of `crates/cli/tests/cluster/feeds.rs` passed 20 times, four copies at once on three cores.

## What remains

1. Run the whole CI. New clusters now start at version 4, and only some suites have run with that: not the promises, conformance, producer, known-bug or
   browser suites, most process tests, most simulator seeds, or the clients' other tests.
2. Measure chat's p99 with a release build on idle cores, and put the figures in `docs/performance.md`.
3. Have an independent tester (a model) check the promises of the manual, and add feeds to the history checker of the real processes.
4. Run a rolling upgrade from a real binary without feeds. Decide whether the upgrade from 0.2 should still need `finalize-upgrade` for feeds.
5. Known limits:
   - The simulator never overflows an outbox, and does not check for missing events in a partition that has a gap. It should check those after the last gap,
     and require a gap from each recovered group.
   - After a recovery of the partition's group, or a restore, the closed stream is replaced at once. Its unread events are lost, behind a gap.
   - A restore gives each partition one gap for each of its groups, which is 3,072 in all by default.
   - If a client creates a partition's name during the `PUT`, the answer is 409 although the feed exists. Its events wait until that stream is deleted.
   - If a restore loses a feed but keeps its partitions, they stay as closed streams that nothing trims.
   - The reads of one delivery wait for each other, so a group that has just lost its leader can delay the others in its batch.
   - An outbox is bounded in events, not in bytes. Its entries have no age limit, so an unavailable partition delays the erasure of their names.
   - The body of `PUT /v1/feeds/{id}` has a property test, but no fuzz target. No alert uses `tailwater_feed_outbox_events`.
