# Erasure had no limit for a bucket in an overlay mount or a subvolume

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** The [limit on rewrites](erasure-fills-local-disk.md) did not apply to such a `file://` bucket, although it used the free space of the data directory.

**Cause.** Another device number counted as another disk.

**Fix** (7deed0f). The two directories also share a disk if any of 100 pairs of measurements shows the same free space.

**Cost.** Two separate disks with exactly the same free space get the limit too. A subvolume with a quota can report other free space, and then gets none.

**Test.** `detect_shared_space_of_two_devices` in `crates/server/src/wiring.rs` fails without the fix. It compares `/proc` with `/sys`, not real subvolumes.
