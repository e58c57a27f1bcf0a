# Two old backups and a lagging voter reused an offset

**Found by** an earlier review on in-memory nodes, and by an independent tester (a model) on real processes.

**How it showed.** On six nodes, two voters of a group rebooted on backups, and the third had been cut off since those backups. They elected a leader
unanimously, and acknowledged `BBBB` at the offset of `AAAA`. The bucket showed both directories to be outdated.

**Cause.** Votes did not use the directory check.

**The failed attempt.** 399be88 let the replicas of an outdated directory vote as lost, and was reverted after three failures. Replayed at that commit:

| Failure | Diagnosis |
|---|---|
| Seed 72030997 never regained a leader | Node 2 was rolled back, and started at 2.6 s. The simulator took it for rebuilt, but the power failed at 3.0 s, before it had written the file `rebuilt` or published a position. So it still looked outdated when node 1 lost its disk |
| In seed 72033279 a node never rejoined | Node 3 was wiped, and its first start died between the recovery and that file. It rejoined at 2.4 s, and the store was too slow for a publication. It looked outdated when node 2 lost its disk |
| 60 seeds no longer reached a survivor's old directory | No effect of the rule: about 1% of the seeds reached that path. It [now has its own scenario](../test-changes.md#a-survivors-old-directory-and-resumed-claims) |

Both seeds have one cause. A flag for the whole directory, written after the fact, cannot say which replicas have rejoined since a position.

**Fix** (3e21e09). The position's object lists the epoch and generation of each replica and tombstone. A rejoin durably raises the replica's generation, so the
comparison is exact and needs no file: an unverified replica votes as lost if its directory lacks a position that lists the same or a later generation. It also
does until the bucket has answered, which the first attempt left open. `cluster resume` ends that wait.

The metadata group is exempt. If it is outdated too, the cluster is superseded and refuses all requests. The rule ends once
[`cluster claim-bucket` has accepted its disks](refused-backups-supersede-current-disks.md).

**Cost.** A group whose majority has rebooted uncleanly waits for the bucket. A position has a few bytes for each replica, and an outdated directory
GETs it once a second. Positions of earlier releases are empty, and count against every replica.

**Tests.** `elect_no_leader_with_majority_of_outdated_directories` fails without the fix. `elect_leaders_with_rebuilt_directory_that_has_not_published` has the
case of both seeds. The tester's script passes, and so did 1,500 new swarm seeds and 150 each of `forced-recovery` and `survivor-copy`. Two failures in 94,270
seeds would not show in a run of that size.
