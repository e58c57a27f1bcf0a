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

The author of each fix ran these again, so these results are not independent. The next section repeats most.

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

## Second review

Another model that wrote none of the rules ran 30 scenarios by the same method, once each, on a build of about `cd071af`, and
six more restores at `35dab6b`.

| Scenario | Result |
|---|---|
| The new release on snapshots beside release 0.1 | `unclaimed`; 24 of 24 production streams are intact. The real upgrade is then `superseded` until `cluster claim-bucket` |
| Old machines after a move: SIGTERM or a reboot without the bucket, SIGKILL with it | 0 of 72 appends are acknowledged in each, also after a second start |
| `cluster trust-disk` on a superseded directory, a snapshot that is 24 s old, and old machines, also with `--skip-bucket-check` | Refused |
| `cluster restore` without a group's middle, last or every object, without those and `owners/`, or without `runs/` | It fails |
| `cluster restore` after two contested copies | It needs `--branch`. The original's branch has 24 of 24 streams, and no byte of the copy |
| `cluster restore` after a discarded, superseded or resumed copy, or after a rehearsal beside release 0.1 | 24 of 24 streams, and no byte of the copy. The rehearsal needs `--branch`, and its own branch fails for missing objects |
| Power loss with a dead node, an outage of the store, or both | Status names each remedy. After `trust-disk`, `--skip-bucket-check` and `resume`, nothing is lost |
| A backup is copied over all directories; disks are copied 20 s before the final stop | `superseded` |
| A node with the old URL is corrected | 24 of 24 streams through each node, and without that node |

### Found and fixed

The reviewer wrote these fixes, and repeated the steps with them. Each has a test in `lifecycle/ownership.rs` that fails without it.
The third review covers them.

| Steps | Effect | Now |
|---|---|---|
| `cluster claim-bucket` on a copy beside release 0.1 | 24 of 24 production streams were unreadable | The copy stays `unclaimed`, also with one active stream in 3,072 groups |
| `cluster recover` on one snapshot beside release 0.1 | Production had no group after its next restart | Refused |
| `cluster resume` right after old machines start, with a reachable bucket | 24 appends were acknowledged at used offsets | It first runs a challenge, and is refused |
| One replica: SIGTERM, a move, and the old machine starts without the bucket | 72 of 72 appends were acknowledged at used offsets | 0 of 72. The price: such a cluster needs `cluster resume` if the store fails between its stop and its start |

Release 0.1 answers no challenge, so only the age of its last upload shows that it runs. Two listings 3 s apart would miss a cluster that
uploads once a minute. Uploads since the copy's start would miss a script that claims at once. A refused claim still discards other
heartbeats, or a real upgrade after a rehearsal would stay `superseded` for ten minutes.

### What remains

| Case | Why |
|---|---|
| Old machines that were killed, or stopped without the bucket, start without a reboot and without the bucket (72 of 72 appends acknowledged) | Unavoidable while a restart during an outage must serve: both look the same on every node |
| `cluster trust-disk` on a snapshot that is 4 s old (24 of 24 streams lost appends) | Unavoidable unless each append waits for a PUT. More PUTs, such as one at a clean stop, would only shorten the window |
| Snapshots of all disks that are as new as the last heartbeat replace a stopped cluster (24 of 24 streams lost an append) | The same |
| A release 0.1 cluster that has uploaded nothing for 10 flush intervals | It writes nothing that could show it |

## Third review

A third model read the second review's fixes, and found these holes. It also wrote the fixes, which nobody else has reviewed. The last
row is from reading only; each other has a test that fails without its fix. The first was also reproduced on real processes, where the
second review's fixes for `cluster resume` and for one replica held. Those for release 0.1 were not run against that release again.

| Steps | Effect | Now |
|---|---|---|
| Five nodes: one starts on an old backup beside a dead one, then `cluster trust-disk` | The node rejoined its other groups, and its first publication deleted the position that showed the backup's age. The command accepted it | The node publishes nothing while a replica depends on an outdated directory |
| The same, then `cluster recover` | The plan counted the backup as intact, and so kept uncommitted entries | It counts as lost |
| A rehearsal of the upgrade, then `cluster recover` on a snapshot beside release 0.1 | The rehearsal's heartbeat turned off the search for 0.1's uploads | Only a claimed heartbeat does |
| `cluster recover` on a partial copy with a coordinator, in its first seconds | It did not wait for the coordinator's challenge, and fenced production | It waits, and also refuses if `contested` |
| `cluster resume` meets one failed request, or the later copy has stopped and there is no coordinator | The old disks served | It retries, and compares the WAL positions |
| `cluster claim-bucket` with a slow store | The search for 0.1's uploads ended after 5 s, and then reported none | It ends after a million objects |

The [directory check](directory-check.md) closes the old directory of a node with one replica.
