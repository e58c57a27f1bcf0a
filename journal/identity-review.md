# Review of identity and ownership

A model that wrote none of the code repeated twelve operator mistakes that broke release 0.1, and chose variations from the code of
[voter identity](voter-identity.md) and [bucket ownership](bucket-ownership.md).

## Method

Real processes, with 12 groups and usually three nodes and 24 streams. Each node had its own network namespace, `/dev/shm`, boot ID and
`/etc/hosts`. Partitions were blackhole routes, and a preloaded library shifted clocks and delayed DNS. Tiering intervals were 1 to 3 s.
Every acknowledged append had to be read back at its offset.

As a control, the scripts for the old directory, the drill, the timers, the clean restart and slow DNS fail on release 0.1. Most cases ran
once or twice, at low load, and on tmpfs, so they show nothing about fsync or rare races. The scripts are not in the repository.

## The twelve mistakes

| Mistake | Variations | Result |
|---|---|---|
| Old directory | After SIGKILL, SIGTERM, a stop without the bucket, and a move before or during the upgrade | No quorum, no loss |
| Two processes | Empty, a live copy, a copy of a clean stop, both started in a partition | One exits, no loss |
| Wrong bucket | A mistyped prefix during an outage, an absent mount | Nothing is written there; 60 of 60 streams intact |
| Drill on the same bucket | Live and stopped disks, the copy first, one replica, copies from before the upgrade | The original is intact. If the copy starts first, the original needs `cluster claim-bucket` |
| Timers | No quorum, all killed, all paused, a full hot budget | 30 of 30 streams survive, and expire afterwards |
| Two wrong clocks of five | 200 days fast, before and after two nodes stop; 200 days slow | No stream expires |
| `cluster recover` | A rebooted survivor | 565 of 576 appends are in their streams, and 11 in the export |
| `cluster restore` | The first, a middle, the last or every object of a group is missing | It fails and names the segments |
| Dead node and a restart | A new container, six interrupted starts, a start with a mistyped prefix, an unclean reboot | Service resumes; after the reboot, with `cluster trust-disk` |
| Large PUTs fail on one node | | It leads no group; 1,440 of 1,440 appends succeed |
| `cluster init` | 403, 404, one node with another prefix | It fails, and succeeds once corrected |
| DNS takes 5 s | A rolling restart | Each node is ready after 5 s; no loss |

Nothing was lost either with three kinds of rollback followed by restarts of all nodes, two rolled-back disks beside a live third, a
restore beside the running cluster or after a drill, or an upgrade that was rolling, abandoned, after a reboot or beside a dead node.
At least one variation of each mistake passed again at `afd6f84`.

## Found and fixed

| Steps | Effect | On a second run |
|---|---|---|
| Copies of all disks can reach production, which then has a rolling restart | The waiting copies took over in 5 of 8 runs, and formed a second cluster in 3. One run lost 2 of 24 streams. With a session for each term (`5756c39`), 1 of 6 runs still lost a stream | The copies exit, and 6 of 6 runs lose nothing (`cbd4e51`) |
| The prefix is moved, and one node keeps the old URL | 22 of 24 streams depended on the old bucket, under a healthy status | No loss (`5756c39`), but see below |
| `cluster recover` on one snapshot, beside production | Production had no group after its next full restart, and the way out closed every stream | Refused (`256ab62`) |
| An old directory starts beside a lagging voter | Status recommended `cluster trust-disk`, which lost appends in 24 of 24 streams | Status names the cause (`cbd4e51`) |
| Beside a dead node, a clean restart meets a bucket outage, or its URL gains a trailing slash | No group, also after the outage. Release 0.1 survived both | Service resumes (`cbd4e51`) |
| A cluster is superseded | It passed `/readyz`, and served outdated bytes | It is unready and refuses reads (`6de4fb1`) |

## Fixed after the review

The author of each fix ran these again, so the results are not independent.

| Steps | Effect | Now |
|---|---|---|
| The new release starts on snapshots while production runs release 0.1 | After `tiering.takeover_delay`, 24 of 24 production streams were lost | The copy is `unclaimed`; no loss |
| All nodes have moved, and the old machines start again | They acknowledged appends at used offsets | 0 of 144, with or without the bucket ([permit](serving-permit.md)) |
| `cluster trust-disk` on a directory that status calls superseded | It lost appends in 24 of 24 streams | Refused; no loss |
| A node that kept the old URL is corrected | 6 to 10 of 24 streams answered 503 until that node stopped | 24 of 24 are readable through each node |
| All nodes move to an outdated copy of the bucket | 24 of 24 streams were unreadable under a healthy status | The missing objects are reported |
| A group's objects and `owners/` are both missing | `cluster restore` exited 0 without 3 of 24 streams | See [restore](restore.md) |
| Beside a dead node, a new container starts once with a mistyped endpoint | That discarded the clean stop | It waits, and the corrected run resumes |
| A node moves after a clean stop, and its old directory starts 0.2 s after the new one | The winner of the claim exited, and the unreachable loser stayed | The loser exits. Only an in-memory test reproduces the race reliably |
