# One inverted bit in `cluster.json` hid most streams

**Found by** an independent tester (a model), on real processes.

**How it showed.** A group count of 10 instead of 12 gave a restore with exit status 0, in which 42 of 48 streams answered 404.

**Cause.** The object had no checksum, and nothing compared the count with the objects.

**Fix** (d012c53). Version 3 has a checksum. For earlier versions, the restore refuses objects of a group beyond the count, and a stream
whose name belongs to another group.

**Cost.** A new format; versions 1 and 2 are still read.

**Tests.** `refuse_catalog_with_any_inverted_bit` and `refuse_wrong_group_count_in_catalog_without_checksum` in
`crates/node/tests/lifecycle/restore.rs` fail on the parent commit. The script passes.
