# On real links, copies still got a permit beside their running originals

**Found by** an independent tester (a model), on real processes. The [earlier fix](copy-gets-permit-beside-original.md) was tested only on links that never reset.

**How it showed.** Snapshots of all disks started in isolation, and then reached the original's nodes. A copy got a permit in 41 of 42 runs. With the bucket, offsets were reused in 14 of 26.

**Cause.** The connections of two processes with one ID replace each other, and a peer ignored the running process after each reset. It also took the copy's address, which cut the original off.

**Fix** (42cab08). A peer gives no permit, and accepts no new address, within a second of the last heartbeat of another run, whether or not the link was reset.

**Cost.** After a restart, a peer's permit and a new address can take up to a second longer.

**Tests.** The case `ResetsLinks` of `refuse_appends_on_copy_that_has_heard_its_original`, and `keep_address_of_running_node_beside_its_copy`, in `crates/node/tests/lifecycle/ownership/reachable.rs` fail without the fix.
In 16 runs of the tester's script, no copy got a permit and no original exited.
