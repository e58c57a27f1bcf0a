# Another node's freshness marker made intact disks lost

**Found by** two independent testers (models), on real processes.

**How it showed.** Three containers shared `/dev/shm` and had their volumes at one path. After a clean restart, two logged `trust=Lost`, no group was
available, and only `cluster recover` helped. A trial cluster at the path of a stopped one had the same effect.

**Cause.** The marker's name was a hash of the path, and its content named no owner. Any other position counted as a rollback.

**Fix** (ddb06e9). The file has a record for each pair of cluster and node, and a process locks its record. The file's name is unchanged, so the first
start after an upgrade still finds the position that the earlier release stored.

**Cost.** 72 bytes for each record. That earlier position has no owner, so if `/dev/shm` is shared during the upgrade, the first node to start gets it, whoever stored it.

**Tests.** `separate_owners_of_one_path` and `give_position_of_earlier_release_to_first_owner` in `crates/storage/src/marker.rs`. The first fails if
all owners get one record. The testers' scripts pass with three containers, two single nodes and a trial cluster.
