# Forks, listing and writer timeouts

The options below were compared by reasoning, not by measurement, unless a number is given.

## Forks

A fork and its source are usually in different groups, and the node that drives the fork can crash between any two steps.
Three things must not happen: a visible partial fork, a fork without a pin, and a pin without a fork. The last would
leave a deleted source at 410 forever.

| Option | Verdict |
|---|---|
| Reference the source's bytes | A constant-time fork, but objects would have several owning groups, and compaction, erasure and reads would cross groups. Rejected. |
| Pin first, then create | The pin has no owner until the fork's row exists. The source's group would have to ask about every pin, and fence a creation that has not arrived yet. Rejected. |
| Hidden row first, then pin, copy and publish | Chosen. Every pin is owned by a row, or by the queue entry that the row's removal writes in the same log entry. The source's group never scans or polls. |

| Crash after | Who finishes |
|---|---|
| Begin, Pin or any Copy | An equal request joins the copy. Otherwise the copy timeout removes the row, which fences Complete, and queues the release |
| Complete | Nothing is left; a retry gets 200 |
| Removal of a fork | The leader's release queue. The deleting request also tries at once, because the queue is only read from checkpoints |
| An unpin that removes a soft-deleted fork | The same queue, in that fork's group |

**A late pin.** A Pin can be delayed until after its fork was aborted and unpinned. A tombstone for each aborted fork
would grow without bound. Instead the source has one counter, the pin fence. A request reads it before Begin, and Pin
requires it unchanged. A release raises it only if a Pin can be in flight (the fork was incomplete, or a second request
had joined), so ordinary deletions never make concurrent forks start again.

**One raise for many forks.** A raise refuses the pins of all concurrent forks, and a burst of them [caused a livelock](bugs/forks-of-one-source-never-recover.md).

| Option | Verdict |
|---|---|
| Repeat a refused pin until the deadline | Requests that reach it leave copies whose timeouts raise the fence 30 s later, and so can sustain the failure |
| Fences by a hash of the fork, or a ring of recent removals | Nearly exact, but a new row format, and kilobytes in the source's row |
| The highest removed fork ID as the fence | IDs of different groups are not ordered by time |
| Only the queue raises the fence, after 2 s without another raise | Chosen. A source's raises are simultaneous or 2 s apart, for any number of groups. A full page of the queue does not wait, and raises each source's fence once |

**Two requests for one name.** A plain creation replaces an incomplete fork: it is one step, so it cannot livelock. A
different fork gets 503. A 409 would claim that a stream exists while reads say 404, and mutual replacement can livelock.

**Stream IDs had to change.** A fork accepts its ancestors' tokens. IDs were counters of each group, so in a young
cluster nearly every stream had ID 1, and the token of a deleted stream would have been accepted by a fork with the same
name. Each group now takes IDs from its own residue class. That leaves 3 billion IDs for each of 3,072 groups in an epoch.

**Soft deletion kept bytes at first**, until the last fork was gone, which broke the erasure deadline. Only a copy in
progress needs them, and the source does not know of copies without a further entry for each fork. The stream's timer now
trims all its bytes after 30 s. At first a slower copy was refused as if the deletion had come first. Now each page that a
copy reads from a soft-deleted stream restarts that timer, at the cost of one log entry for each page (not measured).

**Cost on the append path.** The stream row gains one pointer, and an append two predictable branches.

**Not done.** The copy has one page of 1 MiB in flight. Append boundaries are not stored, so a sub-offset is checked only
against the tail. Fork links are not in the bucket, so a restored fork is a plain stream.

**Checks.** The simulator's `forks` scenario drops 30% of requests at a random step under the usual faults, checks every
page, and requires pins and forks to match afterwards. The official suite passes 332 of 332, with defaults and with
tiering forced. A short flush interval alone cannot force tiering, because the suite reads right after it writes; the
runner therefore holds each test's first read and first fork until their bytes are cold (182 such requests in one run).

## Listing

| Option | Verdict |
|---|---|
| A name index in other groups | One range read for a page, but every create and delete becomes a two-group transaction. Rejected: creation is on the main path. |
| Scan checkpoints only | Misses a stream for up to 5 s after its creation. Rejected. |
| Force a checkpoint for each page | Lets any client make every node rewrite its active rows. Rejected. |
| Query every group, and overlay its unsaved rows | Chosen. The cost of a page follows the group count, not the stream count. |

Each group returns twice its expected share of the page plus seven names, not a whole page: 8 instead of 1,000 rows at
3,072 groups. The page ends at the lowest name at which some group stopped, so skew shortens a page and never skips a name.

The first version kept 64 queries in flight and failed on any refusal. In 9 of 100 simulator seeds, which had small
budgets, a page refused itself forever on an idle cluster. A refusal now halves the window, and only a lone query can fail.

## Writer timeout

Appends do not touch the timer index; a due timer is either enforced or moved. The check is a log entry that compares the
last append's upper time bound with its own lower bound, so it is never early. An append that arrives after the deadline
but before the check is accepted: after an outage, a live writer should win. The expiry job runs every 20 s, which is
too slow for a waiting reader, so timers share the release queue's one-second pass, and only in groups that have any.

## Rules in detail

The [manual](../docs/http-api.md#forks) leaves out these details.

A `PUT` with `Stream-Forked-From: PATH` copies that stream's retained bytes up to `Stream-Fork-Offset`, by default the
tail. `Stream-Fork-Sub-Offset` adds that many JSON messages or bytes.

- A fork inherits the content type and, by default, the expiry, but not closure, producers, `Stream-Seq` or the writer
  timeout. It issues its own tokens, and accepts those of its nearest 32 ancestors for inherited positions.
- It exists once the copy is complete, which needs the bucket for cold bytes. An equal request continues an interrupted
  copy, with the source's current range. Otherwise that copy is discarded after 30 s.
- A stream that is deleted or expires while it has forks is *soft-deleted*: it answers 410, and its name is freed with
  its last fork. A fork's `DELETE` waits for that, and gets 504 if the source's group does not answer.
- A copy that takes longer than 27 s gets 504. Repeat the request until it succeeds.
- `DELETE ?purge=true` deletes a stream, also a soft-deleted one, with all its descendants. Repeat it after a 504.
  The token must allow `delete` for [each of them](../docs/conversations.md#delete-a-user).

The router [reserves](../crates/router/src/procedures/fork.rs) the fork's name with a hidden row, pins the source,
copies the bytes page by page, and makes the row visible. Every step is an idempotent log entry. The entry that removes
a fork also queues the release of its pin.
