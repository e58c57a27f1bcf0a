# A bad sector in `wal/` stopped every start of its node

**Found by** an independent tester (a model).

**How it showed.** With one block that fails with EIO, even in an unused part of a file, 3 of 3 starts failed. The other nodes kept serving.

**Cause.** Recovery read whole files, and a read error was neither retried nor taken for corruption, so no repair started.

**Fix** (1f80d3c). After an error, recovery reads each block alone. One with a [bad sector](transient-read-error-counts-as-corruption.md) reads as corrupt,
so the existing rules apply: the node keeps the intact prefix, and stays verified if the marker proves the block unused. The block stays bad for the
whole scan. Otherwise a later pass could read it, and take a lost last frame for a torn write.

**Cost.** Such a start takes 320 ms longer for each pass over the file, plus the disk's own timeouts.

**Tests.** `keep_frames_before_a_bad_sector` and `report_loss_unless_unreliable_sector_is_replayed` in `crates/storage/tests/wal` fail without the fix.
A real node whose WAL files failed every read, through `strace`, became ready and served all 20 streams.
