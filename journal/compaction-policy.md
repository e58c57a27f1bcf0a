# Flush, merge and erasure policy

## Problem

At the design peak of 400,000 appends/s, a group writes 39 KB/s and keeps 90 days. One object a minute is 130,000 manifest entries for each
group, and spreads a conversation over many objects. Deleted conversations must leave objects that they share with
hundreds of live ones. All of it has to fit $1,500 a month in requests and a few percent of a node's memory.

## Flush and merge intervals

`crates/tiering/examples/compare_policies.rs`: one group, two simulated hours, 130 appends/s of 300 bytes, with the real
state machine, encoder and maintenance code. Requests are counted by the store and scaled to 3,072 groups and 30 days at
$5 for a million PUTs or LISTs and $0.40 for a million GETs. The runs are deterministic, so each was done once. The last
interval's objects are still unmerged at the end, which understates the merge GETs by up to a quarter.

Reads fetch the first MiB of a conversation with empty caches and hedging. GET latency is log-normal, p50 50 ms and
p99 500 ms. The text is the load generator's JSON.

| Flush | Merge | PUT | GET | LIST | A month | Objects | Stored | Write amplification | GETs a read | Read p50 / p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 s | 30 min | 1,461 | 1,093 | 4 | $8,584 | 368 | 31.6% | 2.39 | 2.9 | 141 / 472 ms |
| 30 s | 30 min | 247 | 224 | 4 | $1,487 | 23 | 31.0% | 2.17 | 2.7 | 134 / 429 ms |
| 60 s | none | 120 | 0 | 4 | $686 | 120 | 32.9% | 1.00 | 7.7 | 225 / 533 ms |
| 60 s | 5 min | 145 | 138 | 4 | $885 | 7 | 30.9% | 3.26 | 2.8 | 137 / 419 ms |
| **60 s** | **30 min** | **127** | **112** | **4** | **$774** | **15** | **31.0%** | **2.15** | **2.7** | **133 / 474 ms** |
| 300 s | 30 min | 56 | 49 | 4 | $353 | 7 | 30.9% | 2.19 | 2.8 | 134 / 402 ms |

**Choice: 60 s and 30 min.** Merging costs $88 and cuts the GETs of a read from 7.7 to 2.7, and its median by 40%. Merging
every 5 minutes reads no faster and writes half as much again. A 30 s flush leaves nothing for erasure. A 300 s flush would
save $420, but a restore would lose five minutes instead of one, and every replica would hold five times the unsealed bytes.

In these runs, merged objects use 128 KiB blocks at zstd level 3. That and joining runs together took 32.9% to 31.0%; they were not
measured separately. With the chosen policy, Markdown stores 35.3%.

The worst shape spreads the same appends evenly over 6,500 streams, so that a fresh object has about one append for each.
The merged runs include the last interval's unmerged objects.

| Text | Merge | Stored | GETs a read | Read p50 / p99 |
|---|---|---|---|---|
| JSON | none | 47.4% | 27.3 | 311 / 580 ms |
| JSON | 30 min | 36.0% | 3.5 | 153 / 444 ms |
| Markdown | 30 min | **44.4%** | 4.1 | 165 / 496 ms |

Evenly spread Markdown misses the 40% target even after merging: a stream has only about 6 KB in a merged object.

### Blocks and levels of merged objects

The tables above used 1.3 MB of Markdown, and include unmerged objects, which are a quarter of a two-hour run but almost none of
90 days. The example now also prints the size once everything is merged.

A first comparison showed evenly spread Markdown at 37.7% with 512 KiB blocks and level 6. **That was an artifact:** the text
repeats, so a large block held the same passage twice. With 8.4 MB of Markdown without repeated paragraphs, the same options gave
43.2%. The table uses that text, so a small part of the artifact remains. CPU time is for the whole chat run, on a busy machine.

| Block | Level | Chat, merged | Evenly spread, merged | CPU |
|---|---|---|---|---|
| 128 KiB | 3 | 34.8% | 45.0% | 7.3 s |
| **256 KiB** | **3** | **33.5%** | **42.7%** | Not timed; equal to 128 KiB in the spread run |
| 256 KiB | 6 | 31.7% | 40.8% | 12.0 s |
| 256 KiB | 9 | | 40.4% | |

No option reaches 40% for the spread shape. Level 6 would add about 5 µs to each append, so only the larger block was taken.
With it, JSON stores 29.1% as chat and 32.5% when spread.

## Erasure

Reasoned about, not measured, except where the last section says so.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to rewrite | In rounds, at a fixed phase for each group, every two thirds to four fifths of the deadline | For each deletion: one 16 MiB rewrite for each conversation. Only by garbage ratio: no deadline. |
| How to find the objects | Tombstones name their segments; a round maps them to objects | Checking every run against its stream row reads all 94 GB of a group in every round. |
| How to rewrite | Copy blocks that lose nothing | Decoding and encoding everything costs several times the CPU time of the flush itself. |
| Precondition of a replacement | One version number in the header | Comparing input keys needs row loads in apply. Only replacements change existing entries, so the version implies the keys. |
| Progress | A cursor in the header, saved with each replacement | Without it, a new leader downloads the round's objects again. |
| When to drop a deletion marker | After the old objects are deleted and the prefix is swept | In the same rewrite: a restore could then find an old object without the marker. The second pass costs one more rewrite of the newest objects. |
| Sweep | One page for each interval, with a fence only if a candidate exists | A whole listing on a timer grows with history; a fence on a timer keeps 3,072 idle groups committing. |

Calculated monthly requests at the design peak, with objects of 14 MB (6,700 for each group) and 6.4 rounds:

| Item | Dollars |
|---|---|
| Flush, merge and idle sweep (measured above) | 774 |
| Sweep at its full rate | 44 more |
| Erasing expired streams and markers: two rewrites of each object | 80 |
| Erasing deletions of 1% of the streams, at random ages: a third of the objects in each round | 230 |
| **Sum** | **1,130** |
| Worst case: every object in every round | 1,570 |

That missed the target in the worst case. Two thirds left a quarter of the deadline for waits that take about three hours with
default settings, so the period now grows up to four fifths if the waits are short. That is 5.4 rounds, and at most $1,450. It
costs 22 hours of the margin for outages. A longer deadline lowers the erasure cost in
proportion. The cost in bandwidth is larger than in requests: in the 1% case the cluster rewrites about 230 MB/s.

## Restore

A restore copies objects into a new cluster ID. Adopting them in place would save the PUTs, but it must download them
anyway to find the names, and two clusters could then delete each other's objects. Replaying bytes through the log would
be simpler, but writes three times the uncompressed size; only run summaries go through the log. Not measured.

## What failed

- `CommitObject` used to raise the fence to its own key. A merge whose PUT overlapped a flush would then always have been
  rejected. Only the sweep raises the fence now; duplicates fail the segment or version check instead.
- With a plan budget of a few bytes, the simulator showed rounds that took one segment each and fell behind. Rounds are
  serial, so their size needs a floor.
- The first retention scenario expected an empty bucket after any faults, and 9 of 3,000 seeds failed. In the eight that were
  examined, a clock had been minutes to years ahead. Deadlines count from the latest supported time, so those streams were not due.
  The scenario now deletes its streams if a clock was shifted, and the limit is documented.
- The WAL recycles files without clearing them, so a quiet node kept deleted bytes forever. The test that searches every
  file of a cluster for a deleted stream's bytes guards this.
- A soak of 720 s with a retention of 20 s **failed** with 75 violations. All 20 that were printed are 404s for streams created
  just before an outage of about 55 s. Other work had pushed the machine's load average to 660, and the script killed a second
  node while the first was still starting. Streams that get no append for 20 s expire, which would explain it, but the deadline
  of each was not checked. In that run, the resident memory of a 256 MiB node stepped from 154 to 194 MiB during the outage and
  reached 206 MiB, where it stayed for the last 100 s. Disk use and the object count were level, and the bucket emptied in 40 s.
- The restore scenario failed in 3 of 600 seeds. In each, it had killed the source cluster within 200 ms of an acknowledged
  write that was never uploaded, because its check for a drained cluster used older samples. It now waits for fresh ones.
