# Elections and `cluster resume` ignored the positions that peers had heard

**Found by** a developer (a model), by reading. Both cases were reproduced on in-memory nodes.

**How it showed.** All voters of a group started on copies from after their last publications, beside two running nodes that had heard later positions. The copies elected a leader without an acknowledged stream.
During an outage of the store, status advised `cluster resume` for two older backups beside such a node, and the command let them elect leaders.

**Cause.** Only sole voters and `cluster trust-disk` asked the [witnesses](copy-after-last-publication.md).

**Fix** (b260f6d). A node with unverified replicas asks them at its start, and a later position makes its directory outdated. Any node asks them each second until the bucket's first answer. For verified replicas, which
may be on an old machine, that evidence only makes `cluster resume` fail.

**Cost.** A silent peer delays a unanimous election by a second. A witness that missed the replacement of a disk can make the new one vote as lost, or refuse `cluster resume` until the bucket answers.

**Tests.** `elect_no_leader_on_copies_of_all_voters_that_peers_refute` and `refuse_resume_without_bucket_beside_backups_that_peer_refutes` in `crates/node/tests/lifecycle/outdated_directories.rs` fail without the fix.
