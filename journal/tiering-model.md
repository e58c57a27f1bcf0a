# Model of the tiering protocol

## Problem

The order of seal, checkpoint, upload, commit, trim, compaction, deletion and sweep had one review on paper.
A mistake in it deletes the only copy of acknowledged bytes, and needs a leader change, a late request and an
ambiguous commit at once, which tests rarely produce.

## The model

`tools/model-check/src/tiering` is an abstract model for stateright. It shares no code with the `tiering`
crate, so it checks the rules, not their implementation.

A model with a Raft log, message queues and per-leader tasks was considered and not built. Instead the model
allows more than the system can do, which is sound for safety and keeps states small:

- A proposal may be applied at any later time, in any order, any number of times or never.
- Each of two nodes uploads, compacts, sweeps and deletes from its own checkpoint, however old, even when deposed.
- A PUT may land a second time and a DELETE any number of times, at any later time. A LIST may be stale.
- The grace period is zero, and the fence may pass a live upload.

Properties, in every state:

1. Every committed segment is in the object that the manifest names, and every other sealed segment is on both disks.
2. A checkpoint can locate every segment that it has sealed.
3. No read fails.
4. One more round of sweep and deletion leaves exactly the referenced objects.

Not modelled: streams (so no dropping of dead bytes, and no compaction with an empty output), epochs, snapshots,
forks, and starvation of a read by endless compaction.

## Results

All properties hold. `cargo run --release -p tailwater-model-check tiering` checks the last three rows.

| Bounds | Segments | Uploads | Terms | Late PUTs | Reader | States |
|---|---|---|---|---|---|---|
| quick test | 2 | 2 | 2 | 1 | yes | 1,021,103 |
| three-terms | 3 | 2 | 3 | 2 | yes | 16,876,097 |
| three-uploads-two-segments | 2 | 3 | 2 | 1 | no | 41,042,068 |
| three-uploads-reader | 1 | 3 | 2 | 1 | yes | 16,816,867 |

Each rule was switched off in turn, within the quick bounds. The rules marked * were not in the first design.
They came from reading it while writing the model, which then confirmed that each is necessary.

| Without the rule | Violated property | Steps of the shortest counterexample |
|---|---|---|
| A key is reused | 1 | 8 |
| Commit before the PUT has succeeded | 1 | 4 |
| `CommitObject` ignores the fence | 1 | 12 |
| `CommitObject` accepts any segments | 1 | 13 |
| Trim after the PUT, before the commit | 2 | 5 |
| Trim by applied state, ahead of the checkpoint | 2 | 6 |
| `ReplaceObjects` ignores the fence | 1 | 16 |
| * `ReplaceObjects` names inputs by segment range, not by key | 1 | 13 |
| Delete inputs before the unlink commits | 1 | 10 |
| Delete after a commit timed out | 1 | 7 |
| * Delete after a commit was rejected | 1 | 7 |
| * A late fence command lowers the fence | 1 | 14 |
| Sweep without a fence | 1 | 10 |
| * Sweep with the applied fence and the checkpointed manifest | 1 | 11 |
| Sweep a key only once | 4 | 13 |
| A read does not pin its hot range | 3 | 9 |
| A read does not plan again | 3 | 15 |
| * A read plans again from the same checkpoint, and treats the second 404 as loss | 3 | 17 |

## Findings

- **Rejected does not mean unreferenced.** The retry of a commit is rejected because its first copy was accepted.
  Only the sweep may collect an object whose commit failed.
- **The sweep needs one state.** Maintenance reads the manifest from a checkpoint, while the fence is at hand in
  memory. An object committed after the checkpoint and below the newer fence looks like an orphan.
- **A duplicate `ReplaceObjects`** that matches by segment range queues its own output for deletion.
- **A 404 proves nothing until a later checkpoint still names the key.** Another leader may have deleted the
  object by a newer state than the reader's.
- **Two rules are not needed for safety.** With the fence, all properties hold without the term check (324,192
  states, no reader), and with a fence above live uploads. They avoid wasted uploads.

## What went wrong

The first counterexamples were not minimal (8 steps instead of 4 for a commit before the PUT): stateright's
breadth-first search keeps the last violation of a batch of states. `find_counterexample` now repeats the
search with a lower depth limit until it finds nothing.
