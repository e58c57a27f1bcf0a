# Creations of unique names failed beside many deletions

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 24 groups and 800 removals a second, about 1,700 of 5,000 concurrent creations failed with `stale_creation_token`. The client of de4f570 had no failure.

**Cause.** A group remembered 32 removals, whatever its share of the cluster's load, and since 4c5da43 a client [does not repeat](rust-creation-revives-stream-behind-proxy.md) such a creation. Its tokens were seconds old, because all lookups preceded the first `PUT`.

**First attempt** (0ab74f8). Fewer groups remember more, up to 1,024 each. That only raised the limit: with one group, the tester's script still had 32 failures. Its first version
[changed the effect of stored entries](removal-history-diverges-at-upgrade.md). Repeating the creation when the history is merely too short was rejected, because that can revive a deleted stream.

**Fix** (d4cb417). Every removal already leaves a tombstone until an erasure round purges it. It now has a hash of the name, and a token names the segment that was open at its lookup. After a
refusal, the gateway looks up again, and then searches the tombstones from that segment. If none has the name, the two tokens have the same condition, and it repeats the creation with the new one.
The search is a query, so no log entry changes its effect, and no client changes. A tombstone of an earlier version matches every name. The script has no failure with 1 or 24 groups.

A row for each removed name, read at apply, was rejected: it needs a marker in the log, a load for each removal, and its own collection.

**Cost.** Up to 11 bytes in each tombstone, one more log entry in each erasure round, and two queries for each refused token, plus one for each 1,024 tombstones. The local rows have version 4, and the
peer protocol version 5. A token that is older than `tiering.compaction_interval` can still be refused, because erasure must remove every trace of a name.

**Tests.** `accept_tokens_of_unused_names_after_more_removals_than_the_group_remembers` in `crates/cli/tests/cluster/incarnations.rs` fails without the renewal.
`crates/streams/tests/state_machine/removal_search.rs` covers pages, checkpoint phases, purges, epochs and earlier tombstones.
