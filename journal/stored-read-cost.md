# The cost of stored reads

## Problem

A resume is a stored read. On three one-core nodes, 16 KiB cost 275-345 µs of CPU from the local disk and 600-880 µs from the object
store, as much as 10 to 28 appends. One large stream came from the store at 40-65 MB/s.

A profile showed that most of that was not reading. A hot read went from the worker to the reader's thread, to a pool and back, and copied and checksummed its group's whole
fragment. A cold read also woke the service threads for each socket and timer event, and the decoding pool twice: 14 context switches in all.
A large read waited for a GET at the start of each 16 MiB response, and was paced to 64 MiB/s for each worker even on an idle node.

## Changes

| Step | Commit | Change |
|---|---|---|
| 1 | e67273ab | A cached fragment is read as its footer and the needed blocks. Its blocks end between streams once they have 12 KiB |
| 2 | 653d600b | The worker reads pages of up to 64 KiB itself, with `RWF_NOWAIT`, for about 1 ms in each turn. The reader's thread plans cold reads the same way |
| 3 | 2f47ae0d | The reader's thread has its own runtime, so it drives the sockets and timers of its GETs |
| 4 | ab4def83 | That thread also decodes small responses. Reverted |
| 5 | 5cf5594e | The leader fetches the compressed blocks of up to 48 MiB ahead of a client that reads in order |
| 6 | 8682362b | Scans get a share of the [spare rate](background-pacing.md), in addition to their 64 MiB/s for each worker |
| 7 | ba993a03 | Pacing tolerates late timers |

Step 1 needs no new format. A fragment's row has the CRC32C of the whole fragment, and the footer has that of each block. CRCs can be combined, so the footer alone
shows whether it belongs to the row. Every miss or failed check in steps 1, 2 and 5 falls back to the earlier path, which alone reports errors and records corruption.

## Results

**All three goals are missed:** a third of the CPU time hot, half of it cold, and 200 MB/s.

The loads are those of `scripts/benchmark.sh read-cost-hot-8000 read-cost-cold-2500 large-cold-512`, from a script that also splits the time by thread. Builds had no LTO. Each ran three times on an
otherwise idle 32-core EPYC virtual machine, in turn with 0.2.0. The steps ran side by side on their own cores, in a random assignment, whereas 0.2.0 had fewer neighbors, which favors it.
GETs had a p50 of 30 ms and a p99 of 200 ms. CPU time is in µs for each read, summed over three one-core nodes, and includes their idle work. No step had a violation.

| Hot, 16 KiB | 8,000/s | 16,000/s | 24,000/s | p99 at 24,000/s |
|---|---|---|---|---|
| 0.2.0 | 280, 290, 308 | 165, 163, 175 | Overloaded: 420-853 | 11-13 s |
| Before step 1 | 305, 300, 312 | 170, 171, 172 | 262, 124, 254 | 0.9-10 s |
| Step 1 | 303, 304, 306 | 168, 169, 167 | 119, 112, 192 | 0.03-6.3 s |
| Step 2 | 274, 261, 276 | 146, 145, 146 | 97, 102, 120 | 0.05-1.0 s |

So step 1 helps only near saturation, and step 2 saves 11-14% and more than half of the context switches. The generator reported violations for the overloaded 0.2.0, whose kind was not recorded. The
benchmark writes its streams so fast that their fragments are mostly uncompressed, so it does not measure the smaller blocks. The roofline is about 25 µs.

| Cold, 16 KiB, 2,500/s | CPU | Context switches |
|---|---|---|
| 0.2.0 | 689, 706, 765 | 16 |
| Step 1 | 781, 782, 790 | 14-15 |
| Step 2 | 726, 750, 770 | 12-13 |
| Step 3 | 723, 731, 769 | 8-10 |
| Step 4 | 712, 712, 750 | 7-8 |

The steps together save 8%, and the result is no better than 0.2.0's. The workers take half of it. On a busy machine, step 4 cost 559, 572 and 529 µs against 517, 470 and 551 µs
without it, so 32fbc04f reverted it, before the runs above showed a gain of 2%. The roofline is about 120 µs.

| One cold stream of 512 MiB, two-core nodes, six reads | MB/s |
|---|---|
| 0.2.0 | 60-65 |
| Step 4 | 64-71 |
| Step 5 | 103-113 |
| Step 6 | 125-154 |
| Step 7 | 145-167 |

The pacer allows 344 MB/s. A single two-core node reached 171, 229 and 256 MB/s, so the remaining limit may be the hop between nodes; that was not profiled.

With [a store that slows to 1.2 s](read-admission.md) beside 20,000 appends/s, one run kept 19,700 appends/s at a p99 of 9 ms.

## Options that were reasoned about, not measured

| Option | Why not |
|---|---|
| The block index in the fragment's row | Saves one `pread` of 2 KiB, but changes the rows and the snapshot protocol |
| Reading only the needed blocks from the disk too | Two requests in sequence instead of one. The whole fragment also serves the readers of its other streams |
| A cache of decoded pages | Resumes rarely read the same bytes twice |
| Prefetching decoded pages | Simpler, but text needs three times the memory, and a key by offset would have to be invalidated. Object keys are never reused |
| A deeper read-ahead in the gateway | It cannot reach beyond the end of a response |
| A higher fixed rate for scans | At about 2.5 ms of CPU for each MB, 200 MB/s would take half a core from appends |

## Wrong guesses

- Reading the whole fragment was the first suspect, but avoiding it gains nothing below saturation.
- A fifth of the profile's samples were in the kernel's task switch, so halving the switches was expected to save much of a cold read. It saved 8%.
- A batch first reserved half of its stream bytes, and grew once the footer told its size. With incompressible bytes, many batches started and then found no memory, and a
  test took 41 round trips for 60 pages. The estimate now follows the previous batch.
- With prefetching, one node stayed at 190-200 MB/s even against a store without latency. The store was not the limit: each wait of the pacer lost up to 2 ms to its timer.

## Risks

- `RWF_NOWAIT` can start a read-ahead, which may wait if the device's queue is full. A worker then stalls like a paused node, and its groups elect other leaders.
- File systems without `RWF_NOWAIT` get no gain from steps 1 and 2.
- A scan through objects of at most 128 KiB fetches each twice: with its footer, and again for the batch.

## Next things to try

1. **Confirm leadership with one follower.** At a few thousand reads a second, the workers take 215-380 µs, probably mostly for the quorum round: 3.5 writes to peers for
   each read. Asking only the follower that answered first last time, and the others after a few milliseconds, would halve those. It needs a timer in Raft's read rounds.
2. **End the blocks of fresh objects between streams,** with `min_block_bytes`. Decompression is about 9% of a cold read. [Blocks of 16 KiB](segment-format.md#measurements) store 7-10% more,
   until the merge. Merged objects have blocks of 256 KiB, so a small read of old history decodes more than these runs did.
3. **Keep first pages whole under overload.** A saturated node read 1.9-2.0 pages for each response of 16 KiB, probably because the router shrinks first pages to 8 KiB. That
   doubles the work just when there is none to spare. This [has been done](read-admission.md#a-flood-of-hot-reads).
4. **Fetch footers further ahead than blocks.** Each new object costs a scan two round trips in sequence.
5. **Measure conversations that were written slowly.** These runs wrote each stream at once. A real one lies in one fragment for each checkpoint, and costs two `pread`s in each.
6. **Profile a scan that passes through another node,** including the compression of its pages and the leader's page window.
