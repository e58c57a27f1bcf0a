# The order of upload, commit, trim and deletion

## Problem

Bytes move from three local disks to an object store while leaders change, PUTs time out and still land,
commits time out and still apply, and reads are in flight. No order of events may lose a byte or return a
wrong one. Except where a table has measurements, the options below were only reasoned about. The chosen behavior is
tested in `crates/tiering/tests`, on simulated time.

## The order

| Step | Precondition | If the node stops after it |
|---|---|---|
| 1. Seal | A log entry, so every replica cuts the same segment | Any leader continues |
| 2. Checkpoint | Each replica saves the segment locally | Any leader continues |
| 3. Upload | The seal is in the leader's checkpoint; the key is new | One unreferenced object |
| 4. Commit | At apply: the key is from the entry's term and above the fence, and the segments are exactly the next ones | Done |
| 5. Trim | The commit is in this replica's checkpoint | Done |
| 6. Delete | A committed entry has made the object unreferenceable forever | The DELETE is repeated |

The uploader holds no state that matters. It never deletes, not even after a rejected commit: the first
proposal may have applied with its reply lost, and then the rejection is that of the duplicate.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Record an intent before the upload? | No. Orphans are to be found by listing below a committed fence. | An intent entry names its orphan, but adds a commit to each flush. A late PUT can still land after its cleanup, so the listing is needed anyway. |
| Key | Epoch, term and a counter, new for every attempt | A key made from the segment range lets a deposed leader overwrite a committed object, and a delayed DELETE remove a new one. Conditional PUTs leave "already exists" ambiguous, and not every S3 server has them. |
| Scope of the counter | One for the whole process run | One for each group and term is just as unique, but only while its entry is never dropped. A group that was missing from one poll would have started again at zero. |
| Source of the upload | The checkpoint | Shard memory would save the wait for a checkpoint, but needs a second path for backlogs, which are on disk. |
| When to trim | After the commit is checkpointed | Trimming at apply would let a read see a manifest without the object and a disk without the fragment. With one checkpointed view for both, a range that moves after planning needs no new plan. |
| After a commit with an unknown result | Propose the same descriptor again, three times in all | Uploading again at once is also safe, but makes an orphan for each lost reply. |
| Retries | Our own, with deadlines; the client library's are off | By default the library holds a payload for minutes, outside any budget. |
| Uploads in flight for each group | One | A pipeline would raise one group's limit of about 16 MiB for each PUT and commit, but one failure invalidates every later object. A typical group produces 39 KB/s. |

## When to seal

A deadline of "first byte plus interval" keeps groups that started together in step forever: 3,072 PUTs in
one second, then none. Random jitter spreads them only gradually, and shortens the mean interval. Each group
instead has a fixed phase, from a multiplicative hash of its ID. A unit test shows at most 55 of 3,072
groups in any second of a 60 s interval, against a mean of 51.2. The timer is monotonic, because comparing
the log's timestamps with a skewed local clock would seal on every poll, or never.

Calculated for 3,072 busy groups at $0.005 for 1,000 PUTs:

| `tiering.flush_interval` | PUT/s | Each month |
|---|---|---|
| 5 s | 614 | $7,960 |
| 30 s | 102 | $1,330 |
| **60 s** | **51** | **$660** |

60 s leaves more than half of a $1,500 budget for compaction.

## During a stall

The backlog stays on disk. An upload reserves a quarter of the memory budget, encodes segments until it has
an eighth of the budget, and returns all but the compressed size. It keeps its permits while it retries, so
the other groups wait in a queue and encode nothing. This replaces a circuit breaker. Releasing the permits
after each failure would make every group encode its backlog again and again for the whole outage. A group
chooses its segment range only when its turn comes, so a backlog leaves in few large objects.

Measured once for each limit, on simulated time with the test node: 1,024 groups, a ten-minute stall in which
requests hang forever, then log-normal latency (p50 200 ms, p99 2 s). The objects are tiny, so this shows the
request limit, not bandwidth or compression time. About 10,500 segments left in 1,040 to 1,280 objects.

| Concurrent uploads | PUT attempts during the stall | Time to commit the backlog |
|---|---|---|
| 16 | 736 | 32.3 s |
| 64 | 2,942 | 16.5 s |
| **128** | **5,878** | **14.9 s** |
| 256 | 11,744 | 15.8 s |

From 64 upward the time is mostly the wait for hung PUTs to reach their 10 s timeout and back off. 128 is
kept for short flush intervals, where the request rate is the limit.

## On real processes

One run of a development build: three nodes, 3,072 groups, `tiering.flush_interval=1s`,
`tiering.hot_retention=0s`, and 3,000 appends/s for 25 s. The store stalled for 10 s, then had a latency of
p50 50 ms and p99 2 s, with 5% each of errors, ambiguous errors and corrupt reads.

All 80,950 appends were acknowledged. Reading all 526 streams back took 5,512 GETs and found no wrong byte;
one read exceeded the generator's timeout before its retry succeeded. The bucket held 41% of the stream
bytes, in 4,156 small objects, including those left by ambiguous PUTs.

## Known limits

- The single upload in flight, the unbounded segment, unhedged reads and a leader cut off from the store have since been
  dealt with: see [compaction-policy.md](compaction-policy.md) and [cold-reads.md](cold-reads.md).
- `LocalFileSystem` in `object_store` 0.14 does not fsync by default. It is turned on here, since replicas
  trim their copies after a PUT.
