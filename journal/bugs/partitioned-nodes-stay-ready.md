# Nodes on the small side of a partition stay ready

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Three of 18 nodes, one from each zone, are cut off together from the other 15. Or two of five nodes in one zone are.

**Expected.** They become unready, as one node that is cut off alone does.

**Observed.** From 10 s to 30 s after the cut, all of them pass every check. Each of the three reaches 2 of its 6 replication peers, 2 of 17 members, and no coordinator. 49 of 60
appends through it wait and then get 503, while 49 of 60 succeed through the other side. With five nodes, 46 of 60 fail.

**Frequency.** 2 of 2 runs with 18 nodes, and 1 of 1 with five. The control, which cuts off one node: 0 of 1.

**Cause.** `crates/node/src/health/assessment.rs` requires that under a *third* of the replication peers are reachable, *and* that over half of the node's own
replicas lack a quorum. Reaching two of six peers fails the first condition. Among five nodes, reaching one peer fails the second. Other cells do not count.
The check that counts all members and the coordinator (`crates/node/src/health/mod.rs`) applies only to a node without replicas.

**Elsewhere.** The same verdict ends a node's tails, and makes it check whether its permit is outdated (`ownership/service/permit.rs`).

**Fix** (a5ddf0b6). A node is unready once it reaches no coordinator, and over two thirds of the other members have failed its calls. It keeps its leaderships and tails, unlike a node that has no quorum in most of its groups.
The small side may hold the quorum of some groups, which nobody else can serve.

**What remains.** A small side that has the metadata group's quorum stays ready. So does a side with over a third of the nodes.

**Test.** `become_unready_on_small_side_of_partition` in `crates/node/tests/lifecycle/readiness.rs` fails without the fix.

**Open case.** `become_unready_on_small_side_that_has_the_coordinator` and `become_unready_on_small_side_with_over_a_third_of_the_nodes` in `crates/node/tests/lifecycle/readiness.rs` are expected to fail.
