# A new node joined with the address of a running member

**Found by** a model, as a lead. A developer (a model) reproduced it on real processes.

**How it showed.** Node 4 started with the `peer.advertise` of node 3. It became a member, stayed unreachable, and nine moves to it were unfinished after 30 s. A checked workload lost nothing.

**Cause.** A join compared the address only with that of the member with the same ID.

**Fix** (602d7af). If the map lists a member at its address, the new node calls that address, and exits if the member answers. A refusal by the map alone was rejected, because a new machine can get a dead member's address.

**A second fix** (c8c3b9af). An independent tester (a model) paused the member for 4 s, and the node joined, because an unanswered call counted as a stopped member. The node now joins only once it has answered
that call itself. Until then it waits, and its log and `/readyz` name the member.

**Cost.** One call in that case. A node that reuses a member's address, and cannot reach itself there, joins only after that member's removal. Founders have always had to reach their own address.

**Tests.** `refuse_new_node_with_address_of_running_member` and `refuse_new_node_with_address_of_briefly_unreachable_member` in `crates/node/tests/lifecycle/membership.rs` each fail without their fix.
