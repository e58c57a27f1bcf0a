# A new node joined with the address of a running member

**Found by** a model, as a lead. A developer (a model) reproduced it on real processes.

**How it showed.** Node 4 started with the `peer.advertise` of node 3. It became a member, stayed unreachable, and nine moves to it were unfinished after 30 s. A checked workload lost nothing.

**Cause.** A join compared the address only with that of the member with the same ID.

**Fix** (602d7af). If the map lists a member at its address, the new node calls that address, and exits if the member answers. A refusal by the map alone was rejected, because a new machine can get a dead member's address.

**Cost.** One call in that case. A node that advertises a stopped member's address without listening there still joins, as with any wrong address.

**Test.** `refuse_new_node_with_address_of_running_member` in `crates/node/tests/lifecycle/membership.rs` fails without the fix. On real processes, the node now exits.

**What stays open.** An independent tester (a model) paused the member for 4 s, and the node joined: an unanswered call counts as a stopped member. There was no time to require the node's own answer instead.
`refuse_new_node_with_address_of_briefly_unreachable_member` is expected to fail.

**Workaround.** Correct the new node's `peer.advertise`.
