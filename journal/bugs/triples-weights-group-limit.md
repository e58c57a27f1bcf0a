# The scenario `triples-weights` fails although the weights follow their rule

**Found by** the simulator: seeds 10, 21 and 3000001, and 5 of the seeds 0-47. An independent tester (a model) analyzed it.

**How it showed.** A node with slow links led four groups again and again, and the check allows three.

**Cause.** The limit does not follow from [the rule](../leader-weights.md#design). A node with fewer than eight commits in 200 ms cannot measure its delay,
so it raises its weight. The check assumed that two groups have enough commits, and that a step adds one group. But a group has 0-46 commits a second, and a step
adds all groups of one rank. In seed 10, the weight 2 accepts no group and the weight 3 accepts four. In seed 3000001, two groups have 31 commits a second, and the next two share the rank 10.
The node measures them and sheds them again.

**Tried.** A limit computed from the ranks and commit rates of the node's preferred groups failed 13 of 19 seeds. The planner changes those groups during the phase,
and the weight rises by up to two more steps before the moving average follows.

**Fix.** Open. The check needs to follow the rule in each sample, instead of bounding the number of groups at all times.
