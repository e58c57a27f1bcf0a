# Two coordinators from one memory snapshot both owned the bucket

**Found by** an earlier review by a model, by reasoning. It was shown only on the coordinator's decision code, not on virtual machines.

**How it showed.** Both copies wrote the same heartbeat keys, and each took the other's for its own. If one was ahead, the other was only `contested`, and went on uploading under the same object keys.

**Cause.** A heartbeat's key derived only from the coordinator's memory.

**Fix** (f0f1394). The low 24 bits of each sequence number come from the operating system, whose generator is reseeded if the hypervisor reports a new generation of the machine.
A coordinator that finds a later heartbeat of its own session is `superseded`. A new session for each heartbeat was rejected, because every node checks and saves each session.

**Cost.** The copy that stops can be the original.

**Second fix** (fa9f819). Uploads are create-only, and a node looks for its last heartbeat before each deletion. A store that refuses `If-None-Match` costs one failed upload
in each run, and a HEAD before each later one. `overwrite_nothing_in_memory_snapshot` and `delete_nothing_in_memory_snapshot_from_before_last_heartbeat` pass. There is no record of a run without that fix.

**What remains.** The copy [reuses offsets, and can delete uploads that no heartbeat follows](undetectable-copies.md).

**Test.** `supersede_one_of_two_coordinators_with_the_same_memory` in `crates/tiering/src/ownership/arbiter.rs`. Its steps were an expected failure before.
