# A read got `storage_corrupt` although two replicas were intact

**Found by** the simulator, with seed 1500016666 at a38d98b.

**How it showed.** One node had a damaged hot file, while the disks of the other two failed their reads. A read got the 500 that clients do not retry.

**Cause.** A replica reported any failed read of a fragment as corruption, so that a peer would replace it. The leader took those reports as proof that no copy was left.

**Fix** (c32852d). A replica that has had only I/O errors reports `Unreadable`. It is repaired as before, but a leader with such a report answers 503. Lookups of receipts had the same mistake.

**Cost.** A new message in the peer protocol. With a wrong checksum on one replica and a lasting bad sector on the others, clients retry until their timeout.

**Test.** `report_no_corruption_while_the_intact_copies_are_unreadable` in `crates/node/tests/lifecycle/disk_faults.rs` fails without it. The seed passes with the fix applied to its code,
where it has the same history up to that read.
