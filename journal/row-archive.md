# The row archive

**State: released as cluster version 5.** [The manual](../docs/tiering.md#the-row-archive) describes its behavior, and [What remains](#what-remains) its limits.

## The problem

A stream's bytes move to the bucket, but its rows stay on three disks: 116 to 200 B each. Ninety days at the design peak are 15.6 billion
streams. The peak needs about 36 small machines for its CPU time, and by calculation their 30 GB disks are full on day 8. The goal is at most
8 B of local disk for each archived stream and replica.

## The design

A name *resolves* to its local row. Without one, it resolves to its newest *record* in the group's *runs* of tables, unless that stream has a
*deletion marker*. Apply never reads a table. The leader looks the name up in its last checkpoint, and puts the result into the log.

| Part | Code |
|---|---|
| Tables, index pages, filters, merge, table cache | `crates/archive` |
| Commands, rows and header; eviction and revival | `crates/streams/src/archive`, `group/archive.rs` |
| Requests that wait for a lookup | `crates/replication/src/archive_lookups.rs` |
| Lookups and listings | `crates/tiering/src/read/archive.rs` |
| The archiver; filling the cache | `crates/tiering/src/maintenance/archive`, `crates/tiering/src/archive` |
| The model | `tools/model-check/src/archive` |

[A loop of its own](expiry-follows-state.md) revives the streams that will expire within about two passes.
The archiver makes a pass four times in each `tiering.archive_delay` (default `1d`):

1. `BeginRun` starts a run. From then on, the deletion of any existing stream writes a marker. The archiver scans the stream rows of a later
   checkpoint, and uploads tables with the idle ones. `AddTable`, `AddPages` and `CommitRun` commit them.
2. It waits for a checkpoint with the run, reads the tables back from the bucket, and proposes `Evict` with a hash of each stream row.
3. It merges the newest runs by size, so that at most seven remain. It merges all of them once a deletion is half as old as the erasure
   deadline. A merge drops the records of deleted streams, and of streams with local rows.
4. It purges the merged markers and the dead runs. It deletes their tables after up to a quarter of the erasure deadline.

| Request without a local row | Effect |
|---|---|
| Any write | It waits for a lookup, and is logged as `StreamAfterLookup`, which revives the stream and applies the write in one entry. An entry without a valid lookup gets `NeedsArchive`, and has no effect |
| A read, `HEAD` or inspection | It is answered from the record. Only a read that renews a TTL, or finds the stream expired or regressed, revives it |
| A listing | It merges the records under its prefix with the local rows |

`storage.archive_cache` limits the table cache. By default every replica keeps its tables in up to half of the disk's spare space.

## What the model found

The first model had eight rules, and neither expiry, forks, recovery nor attribute changes. The present one has 20 rules, and a
counterexample without each. Its tests visit about 710,000 states. With the bounds of `cargo run -p tailwater-model-check archive/`, the
earlier version of c94b8a11 held in 116 million states (5 minutes on up to three cores); that run was not repeated.

- **A row can return to an earlier value.** An unpin undoes a pin, and the first model's patch undid a patch. Run 1 has state A, an open
  run 2 takes state B, the row returns to A, and a late eviction for run 1 finds an equal hash. Run 2 then commits B as the newest record. I had
  expected the version check to cover this. An eviction is now rejected while a run is open.
- **The hash of the stream row does not cover a fence** of a producer that has a row of its own. Reading the code showed that, and the model
  confirms it. Such a fence now also adds an extent. A change counter in each row would have cost bytes and a write for every stream.
- **A soft deletion must write the marker,** or the record keeps the attributes for as long as a fork exists.
- **A lookup needs the epoch,** because a forced recovery assigns run IDs again.
- **A merge without a lost table must also drop the older records of that table's names,** or an outdated state of a stream returns and reuses
  offsets. Its commit must invalidate earlier lookups, or a stream that has answered 404 is revived. I had both rules before the model, which confirms them.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When is a lookup outdated? | After an eviction or a purge under a later run | After any commit: every creation would wait for the next checkpoint |
| Revival and write | One entry | Two entries need a proof of absence that depends on their being adjacent |
| Reads | No revival | Reviving on each read is simpler, but an export would bring all rows back |
| Expiry | One scan of the runs in each interval of passes revives what is nearly due, and the usual job removes it | Expiry in the weekly merge is up to a week late. A due time for each block does not help: with random names every block has one every day. Runs by age make 90 probes and GETs |
| A refused request for a stream whose TTL is about to end | The group's service clock stops, as it does for delayed requests without names | A postponement interval in the header passed the model (c94b8a11), but adds state for a case that needs an outage of half a day |
| Finding idle streams | A scan of the stream rows, which are in name order | The retention index is lazy, lacks TTL streams, and needs a sort |
| Replaced tables | The archiver deletes them, and then releases their rows | The delete queue has one writer, whose count of its end decides when erasure drops markers |
| Filter | Binary fuse filters of 16 and 8 bits from `xorf` | 16 bits alone send one creation in 9,000 to the bucket. 32 bits cost 1.4 B more. The library has no width in between |
| Directories in the filter | As many levels as fit in one entry for each name, without levels that divide no further | All levels: `user/7/~/chat/` alone triples the entries |
| A lost table that a voter has cached | It is a missing object like any other, so the existing delegated repair uploads it under its key | A merge of all runs, the first design, used only the leader's cache, and rewrote the whole archive for one table |
| A lost table without a copy | Refuse its names until `claim-bucket --accept-loss` records its key in the bucket. A merge then skips it | Rebuilding the records reads all of a group's objects (300 GB at the peak), and still lacks fences, pins and renewals. One time of acceptance, in place of keys, would cover later losses too |
| Older records of a lost table's names | Dropped, by its filter | Closing them as `failed` would bring back replaced attributes, and extents whose bytes are erased |
| The count of streams after a loss | An upper bound, which each full merge lowers to its number of records | An exact count needs one view for a whole scan, and a flag that survives a crash |
| A survivor that lacks a merge | Replaced tables stay for up to a quarter of the erasure deadline. A full merge replaces all of a group's tables, so `tiering.gc_grace` risked the whole archive | Asking the voters for their commit index does not cover a backup |
| A restore | The archiver runs between two objects, and `RestoreRun` carries a lookup | A `Revive` before a plain `RestoreRun` relies on the leader's view, where apply can check |
| Pacing | A merge by size waits for the pacer between slices of 32 MiB, without memory, for at most half of a pass | Waiting for each chunk holds the rewrite memory that erasure needs |
| Feed partitions | Never archived | A lost table could take a partition that the header still lists |

## Measurements

`cargo run --release -p tailwater-archive --example measure_tables`, with 500,000 synthetic records, on one core of a shared machine. Local bytes
include an estimated 48 B for each page's row.

| Names | Local B with 1 / 10 producers | Bucket B with 1 / 10 producers |
|---|---|---|
| `chat/<random>` | 4.3 / 5.1 | 72 / 354 |
| `user/<n>/~/chat/<random>`, 20 for each user | 4.7 / 5.4 | 75 / 357 |
| The same, 3 for each user | 5.3 / 6.3 | 75 / 357 |
| The same, 1 for each user | 7.0 / **8.3** | 76 / 358 |

The last figure misses the goal. Its blocks hold few records, and each block's entry has a whole name. Leaving out the levels that divide no
further took 3 streams for each user from 7.0 to 5.3 B. Pages of 512 names cost 0.5 to 0.7 B more, and pages of 8,192 save 0.2 to 0.4 B but
have 32 to 50 KB. Decoding and probing a page takes 1.2 to 2.9 µs, and decoding a block 40 to 60 µs. The fuzz target ran 2.4 million inputs.

On three real nodes (release build without LTO, one core each on a shared machine, 24 groups, the local object store,
`storage.archive_cache=0B`), with 2 million streams of `tailwater bench`, half of them with a TTL of 30 days. Nearly all are empty. One run:

| | Before | After |
|---|---|---|
| `rows/` of one node | 317 MB, 159 B for each stream | 8.25 MB, **4.1 B** for each stream |
| The same, before the row store's next full rewrite | | 194 MB |

Archiving them took 52 s. All 2 million then read back without a violation, and a listing returned all of them in 71 s.

A restore of 400,000 streams in one group (dev profile, three nodes on four busy cores, no table cache, a pass for each 32,768 new streams) had at most 135,066 local streams, because single objects
held about 70,000. All of them read back without a violation.

## Two hundred million streams

`python3 scripts/benchmark/many_streams PROGRAM DIRECTORY` has the steps. Three nodes in three zones had three cores each of an AMD EPYC virtual machine, the default memory budget of 2 GiB,
and an ext4 file system of 4.4 GB on a loop device, with fsync. The rows would have needed 32 GB on each. The only other settings were `tiering.archive_delay=60s` and
`storage.archive_cache=0B`. The store was in memory, with a p50 of 20 ms and a p99 of 100 ms. Other work kept the machine's remaining cores and its one disk busy.

There were 36 groups, so that each was as large as one of 3,072 after ninety days, and a pass added about as many records. Names were random UUIDs, and half of the streams had a TTL of 30 days.
One in a thousand had bytes. The build was c6ba2d10, with 44582b2c from 50 million on. It is one run, and loading took 86 minutes. The column for 20 million is from a second cluster, which ran later, with that fix from its start.

| | 20 million | 200 million |
|---|---|---|
| `rows/` of a rebuilt node, which has only live rows | 86 MB, **4.3 B** for each stream | 876 MB, **4.4 B** |
| `rows/` of the other nodes, once all streams were archived | 629 MB, 31 B | 1,420 MB, 7.1 B |
| From the last creation to the last eviction | 86 s | 86 s |
| Highest use of a disk during the load | 2.3 GB | 3.0 GB |
| Resident memory at the end of the load | 811-846 MB | 800-844 MB, and at most 987 MB before |
| Ready after `kill -9`, without page cache | 0.31-0.42 s | 0.19-0.26 s |
| Rebuild of an emptied node, without load | 1.9 s for 86 MB | 3.1 s for 916 MB |
| Bucket at that time, with the replaced tables | 2.8 GB | 16.9 GB, and 14.7 GB without them |
| PUTs, GETs and HEADs until then | 1,140, 2,709 and 2,746 | 13,254, 47,404 and 35,975 |
| LISTs and deletions | 617 and 188 | 6,738 and 10,642 |

A scan read about 10 GB, so the tables have about 50 B for each of these streams. The other 24 B are probably their creations, in the streams' objects.

**Evicted rows left the disk within 30 s** of the last eviction. At both sizes, 540 MB more than the live rows remained. That matches the change log, which has at most 512 MiB and does not grow with the streams.
I expected that space back after `storage.catch_up_window`, but an idle node keeps it until the next full merge of its row store. After one, the nodes had 924-949 MB, or 4.6-4.7 B.

### Expiry and erasure

Both read all 200 million records, and so grow with the streams. Neither was measured beside chat.

| Work | Time | CPU time of all nodes | Bucket | Disk |
|---|---|---|---|---|
| The scan for 500 archived streams with a TTL of 300 s | 50 s, which is `tiering.compaction_rate` | 190 s, or 1 µs a record | 9,600 GETs | No change |
| The merge of all runs, after a restart with `streams.erasure_deadline=8m` | 190 s | 700 s, or 3.5 µs a record | 11,000 GETs, 1,200 PUTs, and a second copy of the tables | `rows/` rose from 880 to 1,440 MB |

The last of those streams was removed 90 s after its TTL, of which the expiry job's interval explains up to 60 s. The merge was counted as overdue, because the streams had expired almost seven minutes before that restart.

After ninety days, each of 36 nodes leads 433 million streams and has 1.3 billion in its index. That is 5.7 GB, or 9.3 GB while all groups merge at once. By calculation, a scan takes 7 minutes of one core in
every 5.25 hours, and a full merge 25 minutes in 3.5 days. Records with producers are up to seven times as large, and a scan then takes up to 40 minutes at the default rate. None of this is a limit.

### Latency

Chat at 20,000 appends/s, with about 75 creations a second, alternated with an empty cluster on the same cores. The archiver kept archiving and merging the chat's streams. A *cold* run began
without page cache, as on a node whose index exceeds its memory; the host may still have cached the disk. A cell has the median run and the range, in milliseconds.

| Runs | Cluster | Create p50 | Create p99 | Chat p99 |
|---|---|---|---|---|
| 200 million, nine of 6 s | Empty | 2.6 | 10.0 (7.1-47) | 10.3 (7.8-68) |
| | Full | 3.1 | 10.0 (6.5-46) | 10.5 (7.1-47) |
| | Full, cold | 3.1 | 10.1 (5.9-28) | 10.4 (7.2-23) |
| 200 million, three of 20 s | Empty | 2.6 | 9.6 (7.4-15) | 10.6 (9.0-23) |
| | Full | 3.3 | **18.4** (7.0-61) | **21.1** (9.5-101) |
| | Full, cold | 3.3 | 9.0 (8.3-14) | 11.1 (8.7-14) |
| 20 million, nine of 6 s, on a busier machine | Empty | 4.3 | 15.9 (10-32) | 17.7 (12-35) |
| | Full | 5.3 | 15.8 (12-22) | 16.2 (12-21) |
| | Full, cold | 5.6 | 17.8 (11-36) | 17.5 (11-33) |

The goal is 1.5 times the empty cluster's p99. The bold series, which ran before the others, misses it. The cold runs between its runs met it, and the empty cluster has similar outliers, so I attribute
it to the shared disk. The nine shorter runs were added for that reason. A quiet disk would have a lower p99, of which the lookup's 0.5 ms would be a larger part.

### Answers

These are from 200 million streams. At 20 million, the same checks passed with a tenth of the sample, and round trips were not counted.

| Check | Result |
|---|---|
| 10,200 streams with two producers, from every part of the load. In random order: a read, a retry of every old append, a new append, and a creation with another content type | Exact bytes, original offsets and 409, in two rounds |
| 204,000 other streams with bytes | All read back |
| A store that answers 503 for 40 s. `HEAD`, `GET`, `PUT` and `POST` for 64 archived streams | All 256 got 503, and the streams were intact afterwards |
| Chat and 21,289 creations during that outage | No failed attempt, and a p99 of 8 ms |
| Round trips of 40 first reads, on a store with a constant latency | 2.35 on average and at most 3; with local rows 1.28 and at most 2 |

### What the run found

- **Every creation was committed twice** once its group had an archive. The leader consulted only the row cache, which never has a new name, so the first entry got `NeedsArchive`.
  Since 44582b2c it loads the row first, unless that would block. The create p50 beside chat fell from 4.6-5.4 ms to 3.3-3.7, and the saturated rate rose from 30,000 to 43,000/s. That gain includes
  a higher concurrency and one more core. The direct measure is the count of commits for each creation, which fell from 2.0 to 1.0.
- **A lookup is expensive for the CPU.** Nine cores created 140,000 streams/s before the first eviction. Finding a run's index page is a range scan, which no filter helps, so it reads a block from every sorted
  run of the row store: 32 reads and 240 KB of page cache for each name. The peak needs 2,000 a second, so I left it.
- **Saturation feeds itself.** It starves the row store's compaction, which adds sorted runs, which makes lookups slower. The script raises the priority of the background threads while it loads, and restores it afterwards.
- **Evictions follow the commit latency,** because a node has one entry of 256 in flight for every two workers. With 8,192 creations in flight they fell to 22,000/s, and the local rows grew.
- My first empty cluster had the same archive delay. From its second run on it therefore paid for lookups too, and was slower than the full one. Those runs are not in the table.

## Checks

| Check | Result |
|---|---|
| Random logs on a replica that archives and one that does not (`crates/streams/tests/state_machine/archive.rs`) | Equal answers and rows. It finds all of nine planted bugs; one only after I had added appends without a producer |
| Simulator, on 3f85c488 or shortly after | No failure in 500 seeds of `archive`, 280 of `archive-churn`, 280 of `archive-metadata`, 200 each of `archive-recovery` and `archive-retention`, 100 each of `archive-restore` and `archive-outage`, and 60 of `archive-barriers` |
| The fault harness on a build that supports the version: kills, pauses, cuts, wipes and store faults for 60 s, with `tiering.archive_delay=1s` | No violation in one run without the table cache and one with it |

Since d6cac11a, directed scenarios cover lost tables, an outdated survivor, punctual expiry, the rows of a restore, fair lookups and the upgrade. Four planted bugs
each failed its scenario within 16 seeds: one client ID for all lookups, keeping the older record, no longer grace, and taking a silent voter for one without a copy.
The process tests are in `crates/cli/tests/cluster/archive.rs`, and CI runs the fault harness with `tiering.archive_delay=1s`, with and without the cache.

## What failed

- Simulator seed 86 of `archive-churn` never finished its read-back. Without a block cache, a read fetched its record twice, once for the
  plan and once for the extents, and a refusal at any stage discarded the earlier ones. The plan now carries the lookup.
- Seed 50 stored one write in four seconds. A write whose row was not cached was logged, got `NeedsArchive`, and after its lookup was refused,
  because such entries had filled the log's budget. That budget no longer refuses a write after its lookup.
- Three of 120 seeds of `archive-forks` reported corruption. A listing had cached several blocks under the offset of the first, and a lookup
  decoded all of them as one block.
- Seed 67 never finished a listing. The router repeated it after 3 s, and the second attempt was refused. The leader now extends the attempt, and
  ends a page after a second.
- Replaced tables first became orphans for the sweep. Three of 24 simulator seeds kept some forever: after a recovery, the sweep visits an
  earlier epoch only once in a period of leadership.
- Eviction first went through the common path of stream changes, which closed the streams of an earlier epoch as a side effect. The
  comparison with a replica that never archives found that.
- I exempted timer checks from lookups, because a stream with a timer is never archived. But a check also removes an expired stream, so the
  two replicas differed.
- `archive-forks` failed 3 of 851 seeds before d6cac11a. Two were listings that outlasted 30 s. I had blamed the blocks that each page reads again, but those seeds have no
  block cache. The causes were one round trip for each table of a run, and two budgets that admitted one request at a time. A page now fetches all its chunks in one turn of a
  queue for tables, listings have their own budget in the shard, and the cache holds single blocks. In the third, one eviction pinned more rows than the shard's
  budget, so entries are now sized by it.
- The next 918 seeds had four failures, with hundreds of tables of one record and a slow store. The cache now downloads small tables together, and a scan fetches at
  least ten blocks. 1,000 further seeds then passed.
- A restore first made a pass after a number of runs, and then after a number of local rows. With a limit below the working set, both archived the same streams after
  each object, and 2 of 24 and 2 of 400 seeds timed out. A pass now follows new streams. Sparing the streams that were restored since the last pass had no
  effect on a real cluster, where every pass still evicted all of them, so I removed it.
- A restore first needed delete access for its evictions. It has none for its first seconds, and none for a day after a reboot of all nodes.
- Four more failing seeds had causes outside the archive: [a restore of one object at a time](restore.md#concurrent-copies) (`archive-feeds` 1054 and `archive-restore` 260),
  [a late check of the unsaved changes](bugs/apply-exceeds-unsaved-budget.md) (`archive-restore` 609), and [the queue of decoding tasks](bugs/stored-reads-stay-refused.md) (swarm seed 9108154).

## What remains

1. The largest run had a sixth of the streams that each of 36 nodes holds after ninety days, and nearly all were empty. No test shows how much the pacing of merges helps.
2. The bytes of streams that were given up stay in the bucket, because erasure starts from tombstones. A scan of the group's objects could write those, or rebuild the streams as closed.
3. Writes and queries carry no client ID, so one writer's lookups can delay another's. A creation whose row cannot be read without blocking is committed twice.
4. Deleted and expiring streams stay local during a restore.
5. A stream stays local if its record exceeds 64 KiB, and a fork's pin row always stays. Shorter block separators would save up to 0.6 B.

## Rules in detail

The [manual](../docs/tiering.md#the-row-archive) leaves out these details.

### What stays local

The archive needs [cluster version](../docs/upgrades.md#cluster-versions) 5. It changes no answer: offsets, receipts, fences, closures,
listings, [feeds](../docs/feeds.md), retention and erasure are the same for an archived stream. A write brings the rows back, and so does a read that renews a TTL.

| Stays local | Until |
|---|---|
| A stream with a running writer timeout, or with bytes that are not uploaded | That ends |
| A stream that will expire within about one `tiering.archive_delay` | It expires or is renewed |
| A stream whose rows exceed 64 KiB, a feed's partition, and the pin of a fork | It is deleted |

A group archives only while its cluster [may delete objects](bucket-ownership.md#states-and-claims). To keep all rows local, also in a restore, set the delay to `3650d`, or above the
longest retention and TTL.

### The table cache

Every replica also downloads its group's tables into `archive/`, at 70 to 360 B for each stream, while they fit into half of the disk's spare space.
`storage.archive_cache` lowers that limit, and `0B` turns the cache off. With enough disk space, an archived stream therefore needs the bucket no more
than any other.

| Request | If the table is not cached | In an outage of the store |
|---|---|---|
| For an archived stream | One more round trip to the bucket | 503, or 504 for a write. Never 404, and the name cannot be created again |
| The creation of a new name | Nothing. A filter sends at most one name in two million to the bucket | It succeeds, except for such a name |
| A listing | One round trip for each page. Without a partition key or a prefix that ends in a slash, it reads up to seven blocks in every group | 503, if a table may have its prefix |

Reads of tables have their own queue, so reads of history cannot delay them. Each reading client takes turns there with all writes together and
with all listings together. A request that would wait over a second gets 503.

### Background work

A group's leader makes four passes in each `tiering.archive_delay`, or one in each 32nd of `streams.erasure_deadline` if that is shorter. A pass does this:

1. It writes the idle streams into a new *run* of tables, reads that back from the bucket, and only then deletes their rows.
2. It merges runs, so that at most seven remain. Such merges yield to appends, as [background traffic](../docs/capacity.md#background-traffic).
3. Once a deletion or a replacement of attributes is half as old as `streams.erasure_deadline`, it merges all runs, at `tiering.compaction_rate`. That erases names and attributes from the tables and the caches.

Apart from the passes, the leader checks every 20 s whether any archived stream will soon expire. If so, it reads all tables and brings those streams' rows back. They then expire as punctually as others.

Replaced tables stay in the bucket for twice `tiering.archive_delay`, but for at most a quarter of the erasure deadline, and at least for `tiering.gc_grace`.
That is 42 hours by default. A [forced recovery](../docs/recovery.md#cluster-recover) from a replica or a backup that is no older still finds its tables.

A [restore](../docs/recovery.md#cluster-restore) rebuilds the rows from the streams' objects, and needs no table. It archives as it goes, so each group keeps the rows of about 65,000 streams
on its disks, besides those of one object and of deleted or expiring streams.

### A lost table

If the bucket lacks a table, `cluster status` reports `missing_objects`. Any voter that has cached the table uploads it again. Otherwise:

- requests for its names, and listings that need it, get 503, unless the leader still has their block in memory;
- the group cannot merge that run, so the erasure of names waits, and so does the expiry of the table's streams;
- once an archived TTL is due, each refused request for one of its names pauses the group's timers for 4 s.

| Remedy | Result |
|---|---|
| Copy the object back from a backup of the bucket | Nothing is lost |
| [`cluster restore`](../docs/recovery.md#cluster-restore) on empty nodes | Every stream returns with its uploaded bytes, and is closed |
| `tailwater cluster claim-bucket --accept-loss` | All streams of the table are given up |

The last command covers only the tables that are missing when it runs. A group gives them up once it may delete objects, and each of its voters has answered that it has
no copy. That starts within about 10 s of the next request that needs such a table, or with the next pass. The names then answer 404 and can be created again, with a new
incarnation, their tails end, and every feed gets a `gap`. The filter of a lost table also matches one unrelated name in 16 million, whose stream is given up too.

The bytes of those streams stay in the bucket, where neither retention nor erasure reaches them, and a later restore brings the streams back. A source of
a lost fork keeps its pin. Treat a corrupt table, which the log names, as a lost one: delete the object.

An independent tester (a model) saw the command give up streams that still answered. In a repetition, 18 of 18 streams answered 200 until the command if three streams had been read before the table's
deletion, and 503 otherwise. So the refusals do not show which streams the command gives up. The runbook says so, and that a restore brings them back, even after their name was reused and deleted.

### Metrics of the archive

| Metric | Meaning |
|---|---|
| `tailwater_archived_streams` | The part of `tailwater_streams` that has no local rows |
| `tailwater_tiering_archived_streams_total` | Streams that this node has archived as a leader |
| `tailwater_tiering_archive_lookups_total` | Searches for a name without local rows, which include creations |
| `tailwater_tiering_archive_gets_total` | Reads of tables from the bucket, for requests, merges and the cache |
| `tailwater_tiering_archive_merges_total` | Merges of runs |
