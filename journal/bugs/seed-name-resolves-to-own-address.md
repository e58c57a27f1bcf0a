# A node never joined if its seed name also resolved to its own address

**Found by** an independent tester (a model), on real processes.

**Cause.** The poll reached the first address that accepted a connection, which was the node itself.

**Fix** (50be295). An empty node polls every address of a seed name. `cluster init` still counts one node for each seed.

**Cost.** One call for each address in a poll.

**Test.** `join_through_seed_name_whose_first_address_is_the_own_one` in `crates/node/tests/lifecycle/membership.rs` fails without the fix. The tester's script passes.
