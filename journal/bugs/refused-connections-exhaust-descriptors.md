# Refused connections took the last file descriptors

**Found by** an independent tester (a model).

**How it showed.** With 15% more readers than the connection limit, two of three nodes stopped with EMFILE in a checkpoint or the WAL.

**Cause.** A refused connection kept its descriptor for a while, and nothing bounded their number. Any error of storage was fatal.

**Fix** (e399688). The listeners close new connections above 95% (clients) and 98% (peers) of the open-file limit. Storage waits for up to ten minutes
for a descriptor.

**Cost.** Above 95%, a client sees a closed connection instead of a 503.

**Tests.** `crates/cli/tests/cluster/descriptors.rs` and `crates/storage/tests/descriptors.rs` fail without it.
