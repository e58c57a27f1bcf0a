# Backups voted once the metadata group's voters had returned to their latest disks

**Found by** a developer (a model), in the search for [the same mistake](contested-heartbeat-accepts-backups.md). It was reproduced on in-memory nodes.

**How it showed.** Five nodes started on backups, and were `superseded`. Three returned to their latest disks, one of which lagged. It won an election with the two remaining backups, and lacked an acknowledged stream.

**Cause.** `DirectoryCheck::is_claimed` inferred a claim from a permit that followed the state `superseded`, and lifted the restriction of votes.

**Fix** (16565f1). It also requires the coordinator's message that a claim has succeeded.

**Cost.** A node that misses the message votes about a second later, when it reads the positions that the claim has cleared. If a copy has only claimed its clean stop, it needs a second `cluster claim-bucket`.

**Test.** `elect_no_leader_on_remaining_backups_after_return_of_metadata_voters` in `crates/node/tests/lifecycle/outdated_directories/coordinators.rs` fails without the fix.
