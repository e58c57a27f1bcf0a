# A later release would have refused a disk that holds only its identity

**Found by** the simulator's `upgrade`, once this release had more than one cluster version.

**How it showed.** A node lost everything but the files in the root of its directory. A release without cluster version 3 then refused to start on it.

**Cause.** A directory with an identity and without `cluster-versions/` counted as one of release 0.2, which has version 3.

**Fix.** From cluster version 4, the identity file has a copy of the version. At version 3 it keeps its format, for a rollback.

| Other option | Why not |
|---|---|
| Assume the binary's oldest version | The node would announce it, and so raise the version of a cluster that has not finalized it |
| Wait until a member tells the version | A single node, or a cluster of such disks, would never start |

**Tests.** Without the fix, `rejoin_on_directory_that_has_only_its_identity` fails, and so do 3 of 200 seeds of `upgrade`, whose next release again drops all earlier versions.
