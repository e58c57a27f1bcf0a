# A node with a corrupt WAL did not start on a full disk

**Found by** a developer (a model), by reading.

**How it showed.** A node copies a WAL with a corrupt frame to `quarantine/` before it repairs itself. Without space for that copy, it did not start.

**Cause.** Since 4fa549c5, a file whose copy fails is linked, so the node does start. But the copies went on until the disk was full, and took the space of the first checkpoint.
With a WAL of about 100 MiB and 70 MiB free, a real node started with 10 MiB.

**Fix** (6aee5670). The files are linked unless their copies leave 512 MiB. The same node starts with 62 MiB.

**Cost.** On such a disk, the quarantine keeps only the frames that were not replayed for certain, because the WAL recycles its other files.

**What remains.** The checkpoint of the replayed frames needs its own space. With about 50 MiB of them and 20 MiB or less free, the node started, and its checkpoint waited for space.

**Test.** `link_wal_whose_copy_leaves_no_space_for_a_checkpoint` in `crates/server/src/quarantine/mod.rs`.

**What remains.** Adding or removing a link changes a file's change time, which counts as a [restore](../restores-in-place.md). In one run of a tester (a model), a power loss within 10 s of
the quarantine's deletion therefore left the directory's move unconfirmed. The other two nodes kept serving.

**Open case.** It has no test that is expected to fail.
