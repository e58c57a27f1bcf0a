# Creations of unique names failed beside many deletions

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 24 groups and 800 removals a second, about 1,700 of 5,000 concurrent creations failed with `stale_creation_token`. The client of de4f570 had no failure.

**Cause.** A group remembered 32 removals, whatever its share of the cluster's load, and since 4c5da43 a client [does not repeat](rust-creation-revives-stream-behind-proxy.md) such a creation. Its tokens were seconds old, because all lookups preceded the first `PUT`.

**Fix** (0ab74f8). Fewer groups remember more, up to 1,024 each. Repeating the creation when the history is merely too short was rejected, because that can revive a deleted stream. The tester's script has no failure.
**The rest is open:** a token still becomes stale after that many removals, which is a refusal. An exact answer needs a row for each removed name.

**Cost.** A checkpoint of such a group saves up to 1,024 removals. The first version [changed the effect of stored entries](removal-history-diverges-at-upgrade.md).

**Test.** `accept_a_token_after_many_removals_in_a_cluster_of_few_groups` in `crates/cli/tests/cluster/incarnations.rs` fails without the fix.
`accept_token_of_unused_name_after_many_removals` in `crates/streams/src/removals.rs` is expected to fail.
