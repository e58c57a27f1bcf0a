# Request IDs for epoch claims and patches

## Problem

Two cases counted as impossible or as intended, because a node received equal requests that needed different answers.

- Two producers started at once with one ID and epoch. Both passed the check for an unused epoch, and the values of one were acknowledged as duplicates and lost.
- A 412 did not say whether the client's own earlier attempt had raised the version. A plain update applied its patch again, over a later one. A conditional update reported
  `stale_metadata_version` if a browser had repeated the request by itself, so its caller applied the change twice.

An independent tester (a model) pointed out that the requests differ once the client adds a random number.

## Options

None was measured.

| For | Option | Verdict |
|---|---|---|
| Epochs | An instance ID in every append, stored with the epoch | It changes the main path's messages and the producer's row, to guard against what can only happen before the first append |
| Epochs | Random low bits in the epoch | The later producer can fence the earlier one, but clients of release 0.3 could never take over again |
| Epochs | Mutual exclusion from two fences, on helper IDs with the epochs `r` and `MAX - r` | It needs no new command, but both producers can lose, and each claim leaves two rows |
| Epochs | Read back the bytes of each duplicate | It needs the `read` permission, and fails after a trim |
| Epochs | A claim in the keep-alive that already checks the epoch | Chosen. It adds no round trip |
| Patches | A random increment of the version | It recognizes only the last patch, and two clients can draw the same value |
| Patches | The routers' session table | Clients would evict the routers' sessions |
| Patches | The last IDs in the stream's row | Chosen |

## Decision

Both use the header `Stream-Request-Id`, and new operations of cluster version 7. Before that version, a node ignores the header, as earlier releases do.

**`ClaimEpoch`** stores the ID in the producer's `sequence`, which has no meaning until the epoch's first append. From then on the existing check refuses other producers, so the
row's format is unchanged. Another ID gets the answer for a used epoch, which all clients already report as `epoch_in_use`. A producer that only closes the stream claims its epoch
too, because another's first append would count as a duplicate of that closure.

**`UpdateMetadataOnce`** keeps the last 16 IDs, each with the version that it produced. A repetition gets that version and not the current one, which its caller might use for its next
conditional update.

## Cost

- A claim fences the earlier epochs one round trip before the first append would. An epoch is used up even if its producer dies before that append.
- A batch item cannot have the header, because nodes of release 0.3 refuse unknown keys. Each producer with an explicit ID therefore sends one request of its own.
- A stream's row grows by about 10 bytes for each remembered patch, and its extension by 16 bytes of memory.
- A conditional patch with an outdated version now takes a log entry to be refused.

## What remains

After 16 other patches, a retry is no longer recognized. The same holds after a restore, whose objects have neither claims nor IDs. A bound is unavoidable without storing every ID for the
life of the stream. The clients [report an unknown outcome](bugs/forgotten-patch-applies-twice.md) in both cases. At a node that has not yet heard of the finalization, the earlier behavior returns.

## Tests

`reserve_epoch_for_first_claim` and `recognize_repeated_update_among_the_last_sixteen` in `crates/streams`, the racing producers of `tests/producers`, `recognizes its own patch` in
`metadata.test.js`, and `test_recognize_own_patch_after_lost_answer`.
