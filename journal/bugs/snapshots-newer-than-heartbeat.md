# Snapshots of all disks served although the bucket showed them as outdated

**Found by** an earlier review by a model, on real processes. The journal called it unavoidable.

**How it showed.** Snapshots as new as the last heartbeat replaced a stopped cluster, and 24 of 24 streams lost an append.

**Cause.** The coordinator compared only heartbeats, which are up to a minute old. The nodes' WAL positions are published more often.

**Fix** (37d78af). Before its first heartbeat, a coordinator without a running session announces `superseded` if the positions show a
majority of the metadata group's voters as outdated. `cluster claim-bucket` accepts the snapshots.

**Cost.** One listing on each of those voters for each check before that heartbeat. A voter whose listing takes over 2 s does not count, and
the check does not apply with one replica. Younger snapshots remain [undetectable](undetectable-copies.md).

**Tests.** `wait_for_claim_on_snapshots_that_only_wal_positions_show_as_outdated` in `crates/node/tests/lifecycle/ownership/copies.rs` fails
on d012c53.

**A regression.** Swarm seed 115 stayed `superseded`: two disks had been replaced in turn while no node had a permit, so neither had published a position.
Since c1affe3, a directory counts only if it has ever saved a heartbeat, which also excludes backups from earlier releases. The same holds for the peers
that `cluster resume` asks. `own_bucket_after_two_disks_were_replaced_without_permit` fails without that change. Two rollbacks in turn without a permit
still need a claim.

**Two more.** A tester (a model) showed that one slow check counted as "current", so that superseded snapshots began to serve, and that two repaired
rollbacks made a current cluster `superseded`, as swarm seed 2273 did. Since 5c622fc, each run checks its positions once, however long that takes. The
coordinator waits for those results, and announces `superseded` only if every reachable voter is outdated. `cluster resume` again counts peers without a
saved heartbeat, so its test has its first timing back. The snapshots' test now has a slow store and an absent voter, and fails without that change.

That rule [let snapshots serve](snapshots-beside-current-voter.md), and is replaced.
